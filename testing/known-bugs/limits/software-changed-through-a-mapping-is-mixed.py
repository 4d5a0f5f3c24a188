#!/usr/bin/env python3
"""A process on a node maps a file of the node's copy of the job's --software, changes it in mid-job, and keeps it open.
CONTROL=1: it uses write()."""
from lib import *
def case():
    own_memory_folders("/dev/shm")
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.dir("a") / "env/share/k6-table", "old\n"); write(L.dir("a") / "env/bin/solver", '#!/bin/sh\ncat $GRIDSPAN_SOFTWARE/share/k6-table\n', 0o755); held = []
        def change():
            copies = [it for top in (Path("/dev/shm"), L.world / "sites/a/hosts") for it in top.rglob("k6-table")]; note(copies)
            for copy in need(copies, "the node has no copy"):
                held.append(file := open(copy, "r+b", 0))
                if CONTROL: file.write(b"new")
                else: held.append(view := mmap.mmap(file.fileno(), 0)); view[:3] = b"new"
        r = with_a_change_half_way(L, "solver", change, "--software env"); need(r.returncode == 0, r.said)
        if r.rows != ["old"] * 6: defect(f"exit 0 with rows {r.rows}, though the software that was sent says only old")
main(case)
