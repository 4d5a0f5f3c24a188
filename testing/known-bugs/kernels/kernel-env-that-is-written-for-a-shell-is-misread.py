#!/usr/bin/env python3
"""Both sites' operators set GAIN in the nodes' --kernel-env. Site b's writes `export GAIN=new`. CONTROL=1: without `export`."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        L.kernel_env("a", "GAIN=new"); L.kernel_env("b", "GAIN=new" if CONTROL else "export GAIN=new")
        for site in "ab":
            r = L.sh("a", f"gridspan run --sites {site} --tasks 1 --reduce concat -o /dev/stdout -- sh -c 'echo ${{GAIN-default}}'")
            if r.returncode: need(site == "b" and "export GAIN" in r.said, r.said)
            elif r.stdout != "new\n": defect(f"exit 0, and site {site}'s kernels lack the variable, with no message")
main(case)
