#!/usr/bin/env python3
"""Nodes have 256 MiB, so an output is on the node's disk. The kernel writes a header, seeks to 80 MB, and writes a
table there without looking at the outcome. Something else fills the disk for a moment. CONTROL=1: the disk does not fill. Needs cc."""
from lib import *
SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) { static char table[1 << 20] = "table"; fputs("header", stdout); fflush(stdout); system(argv[1]);
  fseek(stdout, 80000000, SEEK_SET); fwrite(table, 1, sizeof table, stdout); fflush(stdout); system(argv[2]); }"""
def case():
    with Lab(nodes=1) as L:
        data = L.host("a", "host0") / "node0"; L.on_host("a", "host0", f"mount -t tmpfs -o size=400m small {data}")
        L.configure_nodes("a", "memory_mib = 256"); L.compile("a", "k", SOURCE, "cc")
        gate = lambda n: f"'cd {L.shared}; touch at{n}; until [ -e go{n} ]; do sleep .1; done'"
        job = L.spawn("a", f"gridspan run --sites a --tasks 1 --reduce concat -o out -- ./k {gate(1)} {gate(2)}", t=100)
        need(until((L.shared / "at1").exists, 60), "the kernel did not run")
        if not CONTROL: L.on_host("a", "host0", f"cat /dev/zero >{data}/somebody-elses 2>/dev/null || true")
        (L.shared / "go1").touch(); need(until((L.shared / "at2").exists, 30), "the kernel did not go on")
        L.on_host("a", "host0", f"rm -f {data}/somebody-elses"); (L.shared / "go2").touch()
        r = L.finish(job); need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and (size := (L.dir("a") / "out").stat().st_size) != 80000000 + (1 << 20): defect(f"exit 0 with {size} of {80000000 + (1 << 20)} bytes")
main(case)
