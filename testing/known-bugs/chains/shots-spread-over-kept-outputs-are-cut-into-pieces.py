#!/usr/bin/env python3
"""One file of 4 shots is filtered by common offset with --intermediate, and the next job reads it by shot, with no --regroup between.
CONTROL: the first job saves its result."""
from lib import *

def case():
    with Lab() as lab:
        (lab.dir("a") / "line.sgy").write_bytes(segy([dict(fldr=shot, offset=at) for at in (100, 200, 300) for shot in (1, 2, 3, 4)]))
        lab.must("a", f"gridspan submit --id clean --input line.sgy --split segy:offset --reduce concat:segy {'' if CONTROL else '--intermediate'} -- cat; gridspan wait clean")
        ran = lab.sh("a", "gridspan run --input job:clean --split segy:fldr --reduce concat -o out -- sh -c 'echo $GRIDSPAN_KEY'")
        if ran.returncode == 0: defect(f"each of 4 shots ran as 3 pieces, with exit 0: {' '.join((lab.dir('a') / 'out').read_text().split())}")
        need("unsorted" in ran.said, ran.said)
main(case)
