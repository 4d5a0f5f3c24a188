#!/usr/bin/env python3
"""Each chunk of a loop's unsaved steps reads a table of its own. Between two steps the user updates the tables at her site, and site b
keeps its copy. CONTROL=1: the last step is saved."""
from lib import *
def case():
    venv = os.environ["WHEEL_VENV"]
    with Lab(nodes={"a": 2, "b": 2, "c": 0}, options=["--readable", venv]) as L:
        tables = L.apps / "tables"
        for shot in range(8): write(tables / str(shot), "old\n")
        L.own_copy("b", tables, {str(shot): "old\n" for shot in range(8)})
        write(L.dir("a") / "loop.py", f'''import gridspan, os, time
def shot(chunk):
    time.sleep(.3)
    return open(f"{tables}/{{chunk.number}}", "rb").read()
with gridspan.lease(slots=4) as lease:
    def step(save):
        return bytes(lease.submit(shot, tasks=8, reduce="concat", dtype="u1", save=save, software=False).result()).decode()
    step(False)
    open("ready", "w").close()
    while not os.path.exists("go"): time.sleep(.1)
    print(step({CONTROL}))
''')
        loop = L.spawn("a", f"{venv}/bin/python loop.py", t=90)
        need(until((L.dir("a") / "ready").exists, 50), "the first step did not end")
        for shot in range(4, 8): write(tables / str(shot), "new\n")
        write(L.dir("a") / "go", "")
        need(L.finish(loop).returncode == 0, loop.said)
        rows = loop.said.split()[-8:]
        if rows != ["old"] * 4 + ["new"] * 4: defect(f"the last four tables are new at the user's site, and the step gives {rows}")
main(case)
