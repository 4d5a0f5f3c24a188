#!/usr/bin/env python3
"""Something else fills a node's disk for a second while a rank rewrites a table by way of $TMPDIR. The rank's script does not
check the write. The node has seen the full disk, but asks only at a checkpoint or without a shared folder. So the user's table,
on a disk that always had room, is replaced by the empty one.
CONTROL=1: the disk is not filled."""
from lib import *


def case():
    it = SmallDisk()
    table = write(it.folder + "/table", "".join(f"{row}\n" for row in range(5000)))
    it.start("meet before; tac table >$TMPDIR/new; sleep 1; meet after; mv $TMPDIR/new table\n")
    it.fill_between("before", "after")
    require(it.job.wait(90) == 0, "the job failed")
    if (rows := len(read(table).split())) != 5000:
        return f"exit 0, and the user's table has {rows} of 5000 rows. Her folder holds {sorted(os.listdir(it.folder))}"


main(case)
