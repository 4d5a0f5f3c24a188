#!/usr/bin/env python3
"""Each chunk reads a table of its own, and site b has an old copy of their folder. Site a has done its share when its nodes
restart, which takes 5 s, and b's last chunk ends. CONTROL=1: they do not restart."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        tables = L.apps / "tables"
        for shot in range(4): write(tables / str(shot), "new\n")
        L.own_copy("b", tables, {str(shot): "old\n" for shot in range(4)})
        write(L.dir("a") / "k", f"""#!/bin/sh
sleep 1
until [ $GRIDSPAN_CHUNK -lt 2 ] || [ -e {L.shared}/go-$GRIDSPAN_SITE ]; do sleep .1; done
cat {tables}/$GRIDSPAN_CHUNK
""", 0o755)
        run = L.spawn("a", "gridspan run --id night --tasks 4 --reduce concat -o out -- ./k", t=90)
        need(until(lambda: L.status("a", "night").get("computed") == 2, 30), "the first chunks were not computed"); time.sleep(3)
        if not CONTROL: L.event(do="kill", what="nodes", site="a", fraction=1, for_s=5)
        write(L.shared / "go-b", ""); time.sleep(2); write(L.shared / "go-a", "")
        if L.finish(run).returncode: return need(run.returncode == 1 and str(tables) in run.said, run.said)
        if "old" in (rows := (L.dir("a") / "out").read_text().split()): defect(f"exit 0 with the rows {rows}")
main(case)
