#!/usr/bin/env python3
"""An output is too large for the node's memory. While its kernel still runs, one byte of it changes in the node's file, at offset 100.
CONTROL=1: at offset 100,000."""
from lib import *
SIZE = 48_000_000
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}, mbit=1000) as L:
        restart_only_node(L, options=["--memory-mib", 256])
        write(L.dir("a") / "k", f"#!/bin/sh\nhead -c {SIZE} /dev/zero\n: >{L.shared}/at\nuntil [ -e {L.shared}/go ]; do sleep .05; done\n", 0o755)
        job = L.spawn("a", f"gridspan run --tasks 1 --reduce sum:u32 --cells {SIZE // 4} -o out -- ./k", t=100)
        need(until((L.shared / "at").exists, 40), "no kernel began"); time.sleep(2)
        [file] = [it for host in L.hosts("a") for it in L.host("a", host).rglob("*") if it.is_file() and it.stat().st_size == SIZE]
        with open(file, "r+b") as it: it.seek(100_000 if CONTROL else 100); it.write(b"\x40")
        (L.shared / "go").touch(); r = L.finish(job); need(r.returncode == 0, r.said)
        if (at := (L.dir("a") / "out").read_bytes().find(b"\x40")) >= 0: defect(f"exit 0, and byte {at} of the saved result is the damaged one")
main(case)
