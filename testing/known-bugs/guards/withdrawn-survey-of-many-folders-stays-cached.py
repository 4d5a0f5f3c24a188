#!/usr/bin/env python3
"""A survey has a folder for each of its shots, and site b caches it. Its owner then sets `keep = false`. CONTROL=1: the shots lie in one folder."""
from lib import *

SHOTS = 8000


def case():
    c = Consortium()
    top = c.surveys + "/north-sea"
    for shot in range(SHOTS):
        write(f"{top}/shot{shot:05}{'-' if CONTROL else '/'}p.bin", b"MARKER" + os.urandom(4200))
    c.work("bob@b", "stage", "--sites", "b", "--input", f"a:{top}/shot*{'-' if CONTROL else '/'}p.bin", "--split", "file", limit=200)
    before = until("b has chunks", lambda: c.cached("b", b"MARKER"))
    c.rules("keep = false\n")
    if not within(50, lambda: not c.cached("b", b"MARKER"), pause=3):
        return f"b still has {c.cached('b', b'MARKER')} of its {before} chunks, 50 s after `keep = false`"


main(case)
