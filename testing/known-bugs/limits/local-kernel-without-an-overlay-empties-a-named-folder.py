#!/usr/bin/env python3
"""The user works in /tmp/project, and $TMPDIR lies on an overlay, as in a container. Her --local kernel names /tmp/project/qc, and ends
with `rm -rf /tmp/*`, which is harmless on a node. The script has a /tmp of its own. CONTROL=1: $TMPDIR is on a plain disk."""
from lib import *
def case():
    own_memory_folders("/tmp", "/dev/shm")
    with folder() as root:
        for name in ("lower", "upper", "work", "t"): os.mkdir(f"{root}/{name}")
        picks = write("/tmp/project/qc/picks", "a week of picking\n"); write("/tmp/project/k", '#!/bin/sh\necho ok >"$1/log"; echo image; rm -rf /tmp/* 2>/dev/null; exit 0\n', 0o755)
        if not CONTROL: sp.run(["mount", "-t", "overlay", "-o", f"lowerdir={root}/lower,upperdir={root}/upper,workdir={root}/work", "overlay", f"{root}/t"], check=True)
        try: r = sp.run(["gridspan", "run", "--local", "--tasks", "1", "--reduce", "concat", "-o", "out", "--", "./k", "/tmp/project/qc"], cwd="/tmp/project", env=os.environ | {"TMPDIR": f"{root}/t"}, capture_output=True, text=True, timeout=60)
        finally:
            if not CONTROL: sp.run(["umount", "-l", f"{root}/t"])
        note(r)
        if not picks.exists(): defect(f"exit {r.returncode}, and the user's qc/picks has been deleted. All that she is told: {last(r.stderr, 200)}")
        need(r.returncode == 0 or "overlay" in r.stderr, r.stderr)
main(case)
