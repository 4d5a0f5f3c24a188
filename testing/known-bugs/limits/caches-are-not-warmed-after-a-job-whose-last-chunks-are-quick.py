#!/usr/bin/env python3
"""Thin links keep site b from its best share of a survey, so it should fetch that share between jobs. It hears of it only if that
is worked out between the last chunk's start and the job's end. Here the last chunks take no time. CONTROL=1: they take 2 s."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 4, "c": 0}, mbit=lambda x, y: 4 if "b" in (x, y) else 200, rtt=4) as L:
        def cached():
            sites = json.loads(L.must("a", "gridspan cache --json", quiet=True).stdout)["sites"]
            return sum(site["chunks"] for site in sites if site["site"] == "b")
        for night in range(3 if CONTROL else 8):
            (L.dir("a") / f"survey{night}").write_bytes(os.urandom(32 << 19))
            kernel = f"echo >>{L.shared}/{night}; [ $(wc -l <{L.shared}/{night}) -ge 31 ] && sleep {2 * CONTROL} || sleep .4; cksum"
            L.must("a", f"gridspan cache --clear; gridspan run -i survey{night} --split bytes:524288 --reduce concat -o out -- sh -c '{kernel}'")
            time.sleep(2); before = cached()
            if not until(lambda: cached() > before, 15, 1) and before < 18:
                defect(f"b has four fifths of the slots and {before} of 32 chunks, and fetches no more")
main(case)
