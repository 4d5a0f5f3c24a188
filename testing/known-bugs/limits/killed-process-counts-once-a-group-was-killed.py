#!/usr/bin/env python3
"""A script stops a helper of its own with `kill -9 -PGID`. Later a filter in its pipeline, which began after that, gets SIGKILL from
outside, as for want of memory. CONTROL=1: the script kills the helper by its process id."""
from lib import *
FILTER = r'''
#include <stdio.h>
#include <fcntl.h>
int main(int argc, char **argv) {
    for (int row = 0; row < 10; row++, puts("row"), fflush(stdout))
        if (row == 4 && open(argv[1], O_WRONLY | O_CREAT | O_EXCL, 0666) >= 0) pause();
}'''
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        mark = L.shared / "mark"; cc(L.apps / "filter", FILTER)
        write(L.dir("a") / "k", f"#!/bin/bash\nset -em\nsleep 100 >/dev/null &\nset +m\nkill -9 -- {'' if CONTROL else '-'}$!\nwait\n{L.apps}/filter {mark} | cat\n", 0o755)
        job = L.spawn("a", "gridspan run --tasks 1 --reduce concat -o out -- ./k")
        need(until(mark.exists, 40, .02), "no filter began"); os.kill(holder_of(L.apps / "filter", mark), signal.SIGKILL)
        r = L.finish(job); need(r.returncode == 0, r.said); rows = len((L.dir("a") / "out").read_text().split())
        if rows != 10: defect(f"exit 0 with {rows} of 10 rows: the attempt counts although a process of it was killed")
main(case)
