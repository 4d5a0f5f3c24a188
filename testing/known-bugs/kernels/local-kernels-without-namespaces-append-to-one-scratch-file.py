#!/usr/bin/env python3
"""A kernel gathers its rows in /tmp/rows with `>>`, and prints that. It runs under --local, where no mount namespace can be made.
CONTROL=1: one can, so that each kernel has a /tmp of its own, as on a node."""
from lib import *
def case():
    script = f"""mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /mnt; cd /mnt
        {"" if CONTROL else "echo 0 >/proc/sys/user/max_mnt_namespaces"}
        gridspan run --local -j 1 --tasks 4 --reduce concat -o out -- sh -ec 'echo $GRIDSPAN_CHUNK >>/tmp/rows; cat /tmp/rows'
        cat out"""
    r = sp.run(["unshare", "-rm", "sh", "-ec", script], capture_output=True, text=True, timeout=60, check=False)
    if r.returncode: return need("$TMPDIR" in r.stderr, r.stderr)
    if r.stdout.split() != list("0123"): defect(f"exit 0 with the rows {' '.join(r.stdout.split())}, where nodes give 0 1 2 3")
main(case)
