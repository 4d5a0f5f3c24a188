"""Three steps a run, to step 9. Its table is in zlib's buffer until it exits, and so are its rows."""

import ctypes
import os
import signal
import sys
from pathlib import Path

from mpi4py import MPI

world = MPI.COMM_WORLD
zlib = ctypes.CDLL("libz.so.1")
zlib.gzopen.restype = ctypes.c_void_p
table = ctypes.c_void_p(zlib.gzopen(b"table.%d" % world.rank, b"a"))
state = Path(os.environ["GRIDSPAN_CHECKPOINT"] if world.rank else ".", "state")
done = int(state.read_text()) if state.exists() else 0
for step in range(done + 1, done + 4):
    total = world.allreduce(step)
    zlib.gzputs(table, b"%d\n" % total)
    if world.rank == 0:
        print(step, flush=True)
    state.write_text(str(step))
    if (step, world.rank, os.environ["GRIDSPAN_RESTARTS"]) == (5, 2, "1"):
        os.kill(os.getpid(), signal.SIGKILL)
zlib.gzclose(table)
sys.exit(85 if world.rank == 1 and step < 9 else 0)
