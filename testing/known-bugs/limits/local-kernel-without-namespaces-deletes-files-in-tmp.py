#!/usr/bin/env python3
"""On a machine with no user namespaces, a --local kernel tidies up with `rm -f /tmp/*.su`, which is harmless on a node. The user's
survey is /tmp/line1.su. The script has a /tmp of its own. CONTROL=1: the machine has user namespaces."""
from lib import *
def case():
    own_memory_folders("/tmp", "/dev/shm")
    with folder() as root:
        survey = write("/tmp/line1.su", "traces\n"); write(f"{root}/k", "#!/bin/sh\ncat >/tmp/work.su; cat /tmp/work.su; rm -f /tmp/*.su\n", 0o755)
        words = ["gridspan", "run", "--local", "-i", "/tmp/line1.su", "--split", "file", "--reduce", "concat", "-o", "out", "--", "./k"]
        r = sp.run(([] if CONTROL else [old_machine(f"{root}/old")]) + words, cwd=root, capture_output=True, text=True, timeout=60); note(r)
        if not survey.exists(): defect(f"exit {r.returncode}, and the job's own input has been deleted. All that the user is told: {last(r.stderr, 200)}")
        need(r.returncode == 0 or "namespaces" in r.stderr, r.stderr)
main(case)
