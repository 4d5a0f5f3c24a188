#!/usr/bin/env python3
"""The only node is on a host with neither user namespaces nor Landlock, with `uncontained = true`. An installed solver reads a table,
which is written again in mid-job. The user gives no option. CONTROL=1: the same setting on a host that can contain its kernels."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "table", "old\n"); cc(L.apps / "solver", f'#include <stdio.h>\nint main() {{ char w[9]; fscanf(fopen("{L.apps}/table", "r"), "%s", w); puts(w); }}')
        restart_only_node(L, before=[] if CONTROL else [old_machine(L.root / "old")], setting="uncontained = true")
        r = with_a_change_half_way(L, f"{L.apps}/solver", lambda: write(L.apps / "table", "new\n"))
        if r.returncode: return need(any(it in r.said for it in ("has changed", "traced", "uncontained")), r.said)
        if len(set(r.rows)) > 1: defect(f"exit 0 with rows {r.rows}. All that the user is told: {last(r.said, 200)}")
main(case)
