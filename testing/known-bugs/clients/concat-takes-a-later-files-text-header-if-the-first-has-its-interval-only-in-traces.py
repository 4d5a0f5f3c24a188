#!/usr/bin/env python3
"""Every trace states its interval, and the first file's binary header does not. The result must have the first chunk's file headers.
CONTROL=1: that header states it too."""
from lib import run

run('''
    import struct
    for name, interval in ("line1", 4000 if CONTROL else 0), ("line2", 4000):
        header, trace = bytearray(name.encode().ljust(3200) + bytes(400)), bytearray(240)
        struct.pack_into(">HxxHxxH", header, 3216, interval, 10, 5)
        header[3500] = 1
        struct.pack_into(">HH", trace, 114, 10, 4000)
        with open(name + ".sgy", "wb") as file:
            file.write(header + 3 * (trace + numpy.ones(10, ">f4").tobytes()))
    line = "gridspan run --local --input 'line?.sgy' --split traces:3 --reduce concat:segy -o all.sgy -- cat"
    subprocess.run(line, shell=True, check=True)
    if (text := open("all.sgy", "rb").read(5)) != b"line1":
        defect(f"exit 0, and the textual header is that of {text.decode()}")
''')
