#!/usr/bin/env python3
"""Something else fills a node's disk for a second. A rank's write to $GRIDSPAN_CHECKPOINT fails, and it exits with 1 once there is
room again, as after removing its own scratch files. That must cost a restart. The node has seen the full disk, and fails the job.
CONTROL=1: the disk is not filled."""
from lib import *


def case():
    it = SmallDisk()
    it.start("meet before; seq 5000 >$GRIDSPAN_CHECKPOINT/state; code=$?; sleep 1; meet after; exit $code\n")
    it.fill_between("before", "after")
    if code := it.job.wait(90):
        return f"exit {code}, with no restart"


main(case)
