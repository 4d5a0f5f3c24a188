#!/usr/bin/env python3
"""A survey that is sorted by cdp was cut into two files in the middle of a gather. CONTROL=1: it was cut between gathers."""
from lib import *
import struct
def trace(cdp): head = bytearray(240); struct.pack_into("<i", head, 20, cdp); struct.pack_into("<HH", head, 114, 10, 4000); return bytes(head) + struct.pack("<10f", *[1] * 10)
def case():
    with Lab() as L:
        traces = [trace(cdp) for cdp in range(1, 5) for _ in range(6)]; cut = 12 if CONTROL else 15
        (L.dir("a") / "line-1.su").write_bytes(b"".join(traces[:cut])); (L.dir("a") / "line-2.su").write_bytes(b"".join(traces[cut:]))
        r = L.sh("a", """gridspan run -i 'line-*.su' --split su:cdp --reduce concat -o out -- sh -c 'echo cdp$GRIDSPAN_KEY:fold$(($(wc -c) / 280))'""")
        need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and (got := (L.dir("a") / "out").read_text().split()) != [f"cdp{i}:fold6" for i in range(1, 5)]:
            defect(f"exit 0 and no warning; four gathers of six traces were stacked as {' '.join(got)}")
main(case)
