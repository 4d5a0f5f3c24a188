#!/usr/bin/env python3
"""Every trace states its length and interval. One file's binary header lacks the interval, and the other's the length.
CONTROL=1: the second has both."""
from lib import run

run('''
    import struct
    for name, figures in ("line1.sgy", (0, 10)), ("line2.sgy", (4000, 10 if CONTROL else 0)):
        header, trace = bytearray(b" " * 3200 + bytes(400)), bytearray(240)
        struct.pack_into(">HxxHxxH", header, 3216, *figures, 5)
        header[3500] = 1
        struct.pack_into(">HH", trace, 114, 10, 4000)
        with open(name, "wb") as file:
            file.write(header + 3 * (trace + numpy.ones(10, ">f4").tobytes()))
    line = "gridspan run --local --input 'line?.sgy' --split traces:3 --reduce concat:segy -o all.sgy -- cat"
    joined = subprocess.run(line, shell=True, capture_output=True, text=True)
    if joined.returncode:
        need("written in the same way" in joined.stderr, joined.stderr)
        defect(joined.stderr)
''')
