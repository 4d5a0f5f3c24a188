#!/bin/bash
# A program keeps a table open with zlib's gzopen, and adds a row in each step. After the loss of a node it lacks rows, with exit 0.
# CONTROL=1: no node is lost.
. "$(dirname "$0")/lib.sh"
cat >solver.py <<S
import ctypes, os, time
zlib = ctypes.CDLL("libz.so.1")
zlib.gzopen.restype = ctypes.c_void_p
table = ctypes.c_void_p(zlib.gzopen(b"table", b"a"))
done = int(open("state").read()) if os.path.exists("state") else 0
for step in range(done + 1, 6):
    if step == 4 and os.environ["GRIDSPAN_RESTARTS"] == "0" and not ${CONTROL:-0}: time.sleep(1000)
    zlib.gzputs(table, b"%d\n" % step)
    with open("state", "w") as file: print(step, file=file)
zlib.gzclose(table)
S
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on state /usr/bin/python3 solver.py" & job=$!
control || { within 60 'has_checkpoint j 2' || broken "no second checkpoint"; lose_nodes a; }
wait $job || broken "exit $?"
rows=$(zcat <table | xargs)
[ "$rows" = "1 2 3 4 5" ] && holds
defect "exit 0, and the table has the rows $rows"
