#!/usr/bin/env python3
"""A part of a pipeline ends by tidying a folder that may not exist, with all its messages sent to /dev/null. The job must succeed.
CONTROL=1: only its standard error is sent there."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        write(f"{top}/kernel", f"#!/bin/bash\n(echo row; rmdir $TMPDIR/work {'' if CONTROL else '>/dev/null'} 2>/dev/null) | sort\n", 0o755)
        r = sp.run([G, *shlex.split("run --local --tasks 1 --reduce concat -o out -- ./kernel")], cwd=top, capture_output=True, text=True, timeout=60, check=False)
        if "a pipeline hid" in r.stderr: defect(f"exit {r.returncode}: {last(r.stderr)}")
        need(r.returncode == 0, r.stderr)
main(case)
