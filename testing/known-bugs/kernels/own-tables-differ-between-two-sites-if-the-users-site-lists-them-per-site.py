#!/usr/bin/env python3
"""Each chunk reads a table of its own, and sites b and c have different versions. The user is at a, whose nodes are too small for the job,
and whose operator lists the folder as `per_site`. CONTROL=1: it is not listed."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 2, "c": 2}, slots={"a": 1, "b": 2, "c": 2}) as L:
        tables = L.apps / "tables"
        for shot in range(12): write(tables / str(shot), "new\n")
        L.own_copy("b", tables, {str(shot): "old\n" for shot in range(12)})
        if not CONTROL: L.configure_nodes("a", f'per_site = ["{tables}"]')
        r = L.sh("a", f"gridspan run --cpus 2 --tasks 12 --reduce concat -o /dev/stdout -- sh -c 'sleep .5; cat {tables}/$GRIDSPAN_CHUNK'")
        if r.returncode: return need(r.returncode == 1 and str(tables) in r.said, r.said)
        if len(set(r.stdout.split())) > 1: defect(f"exit 0, with {r.stdout.count('old')} chunks of 12 from old tables")
main(case)
