#!/usr/bin/env python3
"""Each chunk of a lease's unsaved step reads a table of its own. Site b has an old copy of their folder. CONTROL=1: the step is saved."""
from lib import *
def case():
    venv = os.environ["WHEEL_VENV"]
    with Lab(nodes={"a": 2, "b": 2, "c": 0}, options=["--readable", venv]) as L:
        tables = L.apps / "tables"
        for shot in range(8): write(tables / str(shot), "new\n")
        L.own_copy("b", tables, {str(shot): "old\n" for shot in range(8)})
        write(L.dir("a") / "loop.py", f'''import gridspan, time
def shot(chunk):
    time.sleep(.3)
    return open(f"{tables}/{{chunk.number}}", "rb").read()
with gridspan.lease(slots=4) as lease:
    print(bytes(lease.submit(shot, tasks=8, reduce="concat", dtype="u1", save={CONTROL}, software=False).result()).decode())
''')
        rows = L.must("a", f"{venv}/bin/python loop.py").stdout.split()
        if rows != ["new"] * 8: defect(f"the step gives {rows}")
main(case)
