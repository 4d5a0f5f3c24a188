#!/usr/bin/env python3
"""One file states its traces' length only in their own headers, and the next only in its binary header. Joined, the later traces have none.
CONTROL=1: the first file's binary header states it too."""
from lib import run

run('''
    import struct
    def survey(name, in_file, in_trace):
        header, trace = bytearray(b" " * 3200 + bytes(400)), bytearray(240)
        struct.pack_into(">HxxHxxH", header, 3216, 4000, in_file, 5)
        header[3500] = 1
        struct.pack_into(">HH", trace, 114, in_trace, 4000)
        with open(name, "wb") as file:
            file.write(header + 3 * (trace + numpy.ones(10, ">f4").tobytes()))
    def join(given, output):
        line = f"gridspan run --local --input '{given}' --split traces:3 --reduce concat:segy -o {output} -- cat"
        return subprocess.run(line, shell=True, capture_output=True, text=True)
    survey("line1.sgy", 10 if CONTROL else 0, 10)
    survey("line2.sgy", 10, 0)
    joined = join("line?.sgy", "all.sgy")
    if joined.returncode:
        need("written in the same way" in joined.stderr, joined.stderr)
    elif (again := join("all.sgy", "again.sgy")).returncode:
        defect(f"exit 0 with a file that cannot be read: {again.stderr}")
''')
