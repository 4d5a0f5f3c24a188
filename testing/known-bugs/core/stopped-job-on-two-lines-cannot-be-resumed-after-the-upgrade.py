#!/usr/bin/env python3
"""C15, O19. Two sound lines number their cdps alike. A job on them, submitted by the release before ($OLD is its `gridspan`), is cancelled.
`resume` refuses it, and advises a --split that it does not take. CONTROL=1 numbers the second line on."""
from lib import *
import struct
def trace(cdp): head = bytearray(240); struct.pack_into("<i", head, 20, cdp); struct.pack_into("<HH", head, 114, 10, 4000); return bytes(head) + bytes(40)
def case():
    need("OLD" in os.environ, "set OLD")
    with Lab(topology("abc", nodes=1)) as lab:
        for line in (0, 1): (lab.dir("a") / f"line{line}.su").write_bytes(b"".join(trace(k + 20 * line * CONTROL) for k in range(1, 16)))
        r = lab.sh("a", f"{os.environ['OLD']} submit --id night -i 'line?.su' --split su:cdp --reduce concat -- sh -c 'sleep 1; echo x'"); need(r.returncode == 0, r.stderr)
        need(until(lambda: lab.status("a", "night").get("saved", 0) >= 2, 30), "no progress"); lab.must("a", "cancel", "night")
        r = lab.at("a", "resume", "night")
        return r.returncode and f"resume exits {r.returncode}: {r.stderr.strip()}"
main(case)
