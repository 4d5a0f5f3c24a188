#!/usr/bin/env python3
"""A --kernel-env file has quotes, is what `export -p` prints, or begins with a byte-order mark. CONTROL=1: it says GAIN=2."""
from lib import *
def case():
    seen = []
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        files = [file for host in L.hosts("a") for file in L.host("a", host).rglob("*.env")]
        for line in ["GAIN=2"] if CONTROL else ['declare -x GAIN="2"', "\ufeffGAIN=2", "  GAIN=2", 'GAIN="2"']:
            for file in need(files, "no --kernel-env files"): file.write_text(line + "\n", encoding="utf-8")
            r = L.sh("a", "gridspan run --tasks 1 --reduce concat -o /dev/stdout -- sh -c 'echo ${GAIN-unset}'")
            if r.returncode: need("--kernel-env" in r.said, r.said)
            elif r.stdout != "2\n": seen.append(f"{line!a} gives {r.stdout.strip()}")
    if seen: defect("; ".join(seen))
main(case)
