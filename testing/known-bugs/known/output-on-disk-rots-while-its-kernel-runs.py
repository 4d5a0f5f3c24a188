#!/usr/bin/env python3
"""Nodes have 256 MiB, so a 48 MB output is on the node's disk. One byte of it rots after the kernel has written it
and before the kernel ends. CONTROL=1: nothing rots."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        L.configure_nodes("a", "memory_mib = 256")
        write(L.dir("a") / "k", f"#!/bin/sh\nhead -c 48000000 /dev/zero | tr '\\0' '\\1'\ntouch {L.shared}/written\nuntil [ -e {L.shared}/go ]; do sleep .1; done\n", 0o755)
        job = L.spawn("a", "gridspan run --sites a --tasks 1 --reduce sum:u32 --cells 12000000 -o out -- ./k", t=100)
        need(until((L.shared / "written").exists, 60), "the kernel did not run")
        on_disk = [p for p in L.host("a", "host0").rglob("*") if p.is_file() and p.stat().st_size == 48000000]; note(on_disk)
        for path in [] if CONTROL else on_disk:
            with open(path, "r+b") as file: file.seek(20000000); file.write(b"\x41")
        (L.shared / "go").touch(); r = L.finish(job); need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and (L.dir("a") / "out").read_bytes() != b"\1" * 48000000: defect("exit 0, and the rotten byte is in the result")
main(case)
