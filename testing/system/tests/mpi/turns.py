"""Rank 0 writes a byte and does not sync it. Rank 1 then adds to the byte that it is given, through a mapping."""

import mmap
import os
import sys

from mpi4py import MPI

world = MPI.COMM_WORLD
file = os.open("counter", os.O_RDWR)
cells = mmap.mmap(file, 4096)
cells[0]
world.Barrier()
if world.rank == 0:
    os.pwrite(file, b"a", 0)
    os.pwrite(file, b"c", 2)
world.Barrier()
if world.rank == 1:
    cells[int(sys.argv[1])] += 1
    cells.flush()
world.Barrier()
