#!/usr/bin/env python3
"""Two shots' receivers lie at 125 m and at 12.5 m, written as gx 125 with the scalars 1 and -10. `--regroup gx` does not sort them.
CONTROL=1: both are written with the scalar -10."""
from lib import run

run('''
    import struct
    survey = bytearray(b" " * 3200 + bytes(400))
    struct.pack_into(">5h", survey, 3216, 4000, 0, 10, 0, 5)
    for shot, (scalar, x) in enumerate([(-10, 1250) if CONTROL else (1, 125), (-10, 125)], 1):
        survey += struct.pack(">8xi58xh8xi30xhh162x", shot, scalar, x, 10, 4000)
    with open("survey.sgy", "wb") as file:
        file.write(survey)
    job = "gridspan run --local -i survey.sgy --split segy:fldr --reduce concat:segy --regroup gx -o sorted.sgy -- cat"
    done = subprocess.run(job.split(), capture_output=True, text=True)
    if done.returncode:
        sys.exit(need("scalco" in done.stderr, done.stderr))
    with open("sorted.sgy", "rb") as file:
        if struct.unpack_from(">i", file.read(), 3608) != (2,):
            defect("the receiver at 125 m comes before the one at 12.5 m")
''')
