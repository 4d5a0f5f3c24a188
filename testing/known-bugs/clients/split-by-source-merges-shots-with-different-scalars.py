#!/usr/bin/env python3
"""Two shots lie at 125 m and at 12.5 m, written as sx 125 with the scalars 1 and -10. `segy:sx` makes one gather of them.

CONTROL=1: both are written with the scalar -10."""
from lib import run

run('''
    import struct
    survey = bytearray(b" " * 3200 + bytes(400))
    struct.pack_into(">5h", survey, 3216, 4000, 0, 10, 0, 5)
    for scalar, x in [(-10, 125), (-10, 1250) if CONTROL else (1, 125)]:
        trace = bytearray(240 + 40)
        struct.pack_into(">hi", trace, 70, scalar, x)
        struct.pack_into(">hh", trace, 114, 10, 4000)
        survey += trace * 3
    with open("survey.sgy", "wb") as file:
        file.write(survey)
    def traces(chunk):
        return [(len(chunk.data) - 3600) // 280]
    try:
        got = gridspan.submit(traces, input="survey.sgy", split="segy:sx", reduce="concat", dtype="i8", local=True).result(60).tolist()
    except gridspan.InvalidJob as error:
        sys.exit(need("scal" in str(error), error))
    if got != [3, 3]:
        defect(f"two shots of three traces became chunks of {got} traces")
''')
