#!/usr/bin/env python3
"""Replicas at a, b and c; c and d are behind slow links. A rank at a writes 200 MB, which a and b store. While d's rank is still
storing its own file, b's replica restarts with one bad byte in its copy, on a slow disk. The job is reported done, and site a is then lost.
CONTROL=1: the same, with no bad byte."""
from lib import *
import hashlib
def case():
    rate = lambda x, y: 2000 if (x, y) == ("a", "b") else 8 if y == "d" else 4
    with Lab("abcd", nodes=1, replicas={"a": 1, "b": 1, "c": 1, "d": 0}, mbit=rate, options=["--sick-disks", "--gateways", 1]) as L:
        write(L.dir("a") / "work/run", f"#!/bin/sh\nhead -c $((GRIDSPAN_RANK ? 12000000 : 200000000)) /dev/urandom | tee out$GRIDSPAN_RANK | md5sum >{L.shared}/sum$GRIDSPAN_RANK\n", 0o755)
        job = L.spawn("a", "cd work; gridspan mpirun --id j -n 2 --map-by round-robin --sites a,d ./run", t=200)
        size = lambda p: int(p.name.split("-")[1])
        copies = lambda x: sorted(p for p in (L.host(x, "replica0") / "replica0/blob_store").glob("?" * 64 + "-*") if size(p) > 13000000)
        has_all = lambda x: sum(map(size, copies(x))) >= 187000000
        need(until(lambda: has_all("a") and has_all("b"), 60, .05), "the files were not stored"); time.sleep(1); note(copies("b"), copies("c"))
        need(L.status("a", "j").get("state") == "running", "the job ended too soon"); L.event(do="kill", what="replica", site="b", for_s=1)
        for path in [] if CONTROL else copies("b")[-1:]:
            with open(path, "r+b") as file: file.seek(size(path) - 1000); byte = file.read(1); file.seek(size(path) - 1000); file.write(bytes([byte[0] ^ 1]))
        L.event(do="sick", what="replica", site="b", part="disk", mbit=float(os.environ.get("DISK_MBIT", 40)))
        need(until(lambda: L.status("a", "j").get("state") in ("done", "failed"), 150), "the job did not end"); state = L.status("a", "j")["state"]
        L.event(do="heal"); L.event(do="kill", what="site", site="a"); note(state, copies("c")); need(state == "done", "the job failed"); tries = []
        if not until(lambda: tries.append(L.sh("b", "gridspan fetch j --output fetched", t=90)) or tries[-1].returncode == 0, 30, every=3):
            need(L.status("b", "j"), "the replicas that are left have no majority")
            defect(f"the job was reported done, and after the loss of one site its files cannot be fetched. Exit {tries[-1].returncode}: {last(tries[-1].said, 200)}")
        if hashlib.md5((L.dir("b") / "fetched/out0").read_bytes()).hexdigest() != (L.shared / "sum0").read_text().split()[0]: defect("other bytes were fetched")
main(case)
