#!/usr/bin/env python3
"""A Python kernel calls os.system("sort ... | head -n 3"). Python ignores SIGPIPE, so sort exits with 2 once head has had enough.
CONTROL=1: it calls subprocess.call, which restores the signal."""
from lib import *
def run(L, name, text):
    write(L.dir("a") / name, text, 0o755)
    r = L.sh("a", f"gridspan run --tasks 2 --reduce concat -o {name}.out -- ./{name}")
    r.rows = (L.dir("a") / f"{name}.out").read_text().split() if r.returncode == 0 else None
    return r
def case():
    call = "subprocess.call(line, shell=True)" if CONTROL else "os.system(line)"
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        r = run(L, "k", f"#!/usr/bin/python3\nimport os, subprocess\nline = 'seq 200000 >picks; sort -n picks | head -n 3'\nassert {call} == 0\n")
        if r.returncode: need("pipeline" in r.said, r.said); defect(f"a sound job fails: {last(r.said)}")
        need(r.rows == ["1", "2", "3"] * 2, r.rows)
main(case)
