#!/usr/bin/env python3
"""Each kernel of a local job reads a model of 20 MB, and links it into a folder for its shot. No byte of it changes, so the job must succeed.
CONTROL=1: the link is symbolic."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        write(f"{top}/models/velocity", "1" * 20_000_000)
        write(f"{top}/kernel", f"#!/bin/sh\nset -e\ncksum <{top}/models/velocity\nmkdir {top}/shot$GRIDSPAN_CHUNK\n"
              f"ln {'-s' if CONTROL else ''} {top}/models/velocity {top}/shot$GRIDSPAN_CHUNK\n", 0o755)
        time.sleep(1)
        r = sp.run([G, *shlex.split("run --local -j 4 --tasks 12 --reduce concat -o out -- ./kernel")], cwd=top, capture_output=True, text=True, timeout=60, check=False)
        if "has changed" in r.stderr: defect(f"exit {r.returncode}: {last(r.stderr)}")
        need(r.returncode == 0, r.stderr)
main(case)
