#!/usr/bin/env python3
"""B15. The survey is in the site's shared export, under a link that a wildcard matches. One host has a disk of its own in a sibling folder,
which the pattern cannot match. That host is down. CONTROL=1: the pattern names the real folder."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        own, year = L.host("a", "host0") / "export/other", L.dir("a") / "2027"
        for i in range(5): write(year / f"shots/shot{i}", f"{i}\n"); write(own / f"shot{i}", f"{i}\n")
        (L.dir("a") / "line1").symlink_to("2027"); (year / "other").mkdir(); L.on_host("a", "host0", f"mount --bind {own} {year}/other")
        run = lambda pattern: f"gridspan run -i '{pattern}' --split file --reduce concat -o out -- cat"
        L.must("a", run(f"{year}/other/shot*"), user="ada")
        L.event(do="kill", what="host", site="a"); time.sleep(5)
        folder = L.dir("a") / ("202[7]" if CONTROL else "line*")
        refused = [f"{name}: exit {r.returncode}: {last(r.said)}" for name in ["shot*"] if (r := L.sh("a", run(f"{folder}/shots/{name}"), t=30)).returncode]
        if refused: defect(" || ".join(refused))
main(case)
