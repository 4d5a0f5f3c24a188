#!/usr/bin/env python3
"""A kernel keeps a table in $GRIDSPAN_CACHE. Site b makes it wrongly for a while, and --verify fails the job. Then b is sound again,
and the job is run anew. CONTROL=1: it is --check that rejects b's attempts."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 1, "c": 0}) as L:
        # No file tells the kernel when to go wrong, as none would with a faulty card.
        mended_at = int(time.time()) + 12
        write(L.dir("a") / "k", f"""#!/bin/sh
if [ ! -e $GRIDSPAN_CACHE/table ]; then
    if [ $GRIDSPAN_SITE = b ] && [ $(date +%s) -lt {mended_at} ]; then echo bad; else echo good; fi >$GRIDSPAN_CACHE/table
fi
[ $GRIDSPAN_SITE = b ] || sleep 1
cat $GRIDSPAN_CACHE/table
""", 0o755)
        run = lambda options: L.sh("a", f"gridspan run {options} --tasks 2 --reduce concat -o /dev/stdout -- ./k")
        first = run("--sites b --check 'grep -q good'" if CONTROL else "--verify all")
        need(first.returncode == 1 or CONTROL, first.said)
        time.sleep(max(0, mended_at + 1 - time.time()))
        second = run("--sites b"); need(second.returncode == 0, second.said)
        if "bad" in second.stdout: defect("exit 0, with every chunk from the table of an attempt that --verify had rejected")
main(case)
