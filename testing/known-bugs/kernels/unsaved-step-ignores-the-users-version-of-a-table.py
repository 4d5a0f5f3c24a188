#!/usr/bin/env python3
"""The user has updated a table on her own machine, and the nodes have an old copy. A saved step says so.
CONTROL=1: the step is saved."""
from lib import *
def case():
    venv = os.environ["WHEEL_VENV"]
    with Lab(nodes={"a": 2, "b": 0, "c": 0}, options=["--readable", venv]) as L:
        write(L.apps / "tables/gain", "new\n"); L.own_copy("a", L.apps / "tables", {"gain": "old\n"})
        write(L.dir("a") / "loop.py", f'''import gridspan
def shot(chunk):
    return open("{L.apps}/tables/gain", "rb").read()
with gridspan.lease(slots=2) as lease:
    print(bytes(lease.submit(shot, tasks=2, reduce="concat", dtype="u1", save={CONTROL}, software=False).result()).decode())
''')
        r = L.sh("a", f"{venv}/bin/python loop.py")
        if r.returncode: return need("another version" in r.said, r.said)
        if r.stdout.split() != ["new"] * 2: defect(f"the step gives {r.stdout.split()}, and a direct call new")
main(case)
