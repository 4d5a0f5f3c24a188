#!/usr/bin/env python3
"""A sum has `dtype=">f4"`, as SEG-Y's samples do. Its result is kept little-endian, so a job that reads its future in the
same dtype gets rubbish, with no refusal.

CONTROL=1: the dtype is "<f4"."""
from lib import run

run('''
    dtype = "<f4" if CONTROL else ">f4"
    with lab():
        try:
            first = gridspan.submit(lambda chunk: numpy.ones(2, dtype), tasks=2, dtype=dtype, shape=2)
            got = gridspan.submit(lambda chunk: chunk.array(dtype), input=first, split="file", dtype=dtype, shape=2).result(120).tolist()
        except gridspan.InvalidJob as error:
            sys.exit(need("endian" in str(error), error))
    if got != [2, 2]:
        defect(f"the second job read {got} where the first made [2, 2]")
''')
