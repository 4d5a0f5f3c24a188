#!/usr/bin/env python3
"""Site b's solver writes only the header of every shot. Four shots in five are dead, and their right output is just that.
CONTROL=1: no shot is dead, and the job rightly fails."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 1, "c": 0}) as L:
        L.kernel_env("b", "LICENCE=expired"); is_dead = lambda shot: not CONTROL and shot % 5 != 4
        (L.dir("a") / "survey").write_text("".join("dead\n" if is_dead(shot) else "live\n" for shot in range(40)))
        write(L.dir("a") / "k", f'#!/bin/sh\n: >{L.shared}/$GRIDSPAN_SITE\nuntil [ -e {L.shared}/a ] && [ -e {L.shared}/b ]; do sleep .05; done\nsleep .3\n'
              'read shot; printf header; [ $shot = dead ] || [ "$LICENCE" = expired ] || printf +traces; echo\n', 0o755)
        for _ in range(3):
            r = L.sh("a", "gridspan run -i survey --split bytes:5 --reduce concat -o out --verify 1 -- ./k")
            if r.returncode: need("differ" in r.said or "agree" in r.said, r.said); continue
            live, got = sum(not is_dead(it) for it in range(40)), (L.dir("a") / "out").read_text().count("traces")
            if got != live: defect(f"exit 0 under --verify 1, with the traces of only {got} of {live} live shots")
main(case)
