#!/bin/bash
# Rank 0 moves cases from running/ to done/. Rank 1, on another node, then makes sure that done/N exists: `mkdir`, with EEXIST allowed.
# It calls the C library past the preloaded one, as a static program does.
# Another process on its node is making files in running/. CONTROL=1: there is no such process.
. "$(dirname "$0")/lib"
mkdir -p running/{1..20} done
cat >job.py <<'END'
import ctypes, errno, os, threading
from mpi4py import MPI
world, ended = MPI.COMM_WORLD, []
libc = ctypes.CDLL("libc.so.6", use_errno=True)
def write():
    while not ended: open("running/log", "w").close(); os.unlink("running/log")
if world.rank and os.environ["QUIET"] == "0": threading.Thread(target=write).start()
for case in range(1, 21):
    os.stat(f"running/{case}"); world.Barrier()
    if not world.rank: os.rename(f"running/{case}", f"done/{case}")
    world.Barrier()
    if libc.mkdir(b"done/%d" % case, 0o777) and ctypes.get_errno() != errno.EEXIST: print(os.strerror(ctypes.get_errno()))
ended.append(1)
END
said=$(user "gridspan mpirun -n 2 --sites a,b --map-by round-robin env QUIET=$CONTROL /usr/bin/python3 job.py") || broken job
[ -z "$said" ] && holds
defect "$(wc -l <<<"$said") of 20 calls failed: $(head -n 1 <<<"$said")"
