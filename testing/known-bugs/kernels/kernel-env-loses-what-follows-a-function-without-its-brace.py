#!/usr/bin/env python3
"""A --kernel-env file is made with `env | sort`, or `env | grep`, in a shell that exports a function, as Lmod's does.
Kernels silently lack every variable after that function's line. CONTROL=1: no function is exported."""
from lib import *
def case():
    seen = []
    function = "" if CONTROL else 'module() { eval "$($LMOD_CMD bash "$@")"; }; export -f module; '
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        files = [file for host in L.hosts("a") for file in L.host("a", host).rglob("*.env")]
        for pipeline in "env | sort", "env | sort | grep -E 'LMOD|GAIN|PATH'":
            text = sp.check_output(["bash", "-c", function + pipeline], env={"GAIN": "2", "PATH": "/usr/bin:/bin"}, cwd="/", text=True)
            for file in need(files, "no --kernel-env files"): file.write_text(text)
            r = L.sh("a", "gridspan run --tasks 1 --reduce concat -o /dev/stdout -- sh -c 'echo ${GAIN-1}'")
            if r.returncode: need("--kernel-env" in r.said, r.said)
            elif r.stdout != "2\n": seen.append(f"`{pipeline}` has GAIN=2, and the kernel gives {r.stdout.strip()} with exit 0")
    if seen: defect("; ".join(seen))
main(case)
