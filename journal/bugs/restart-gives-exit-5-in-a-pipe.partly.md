# A restart gives exit 5 in a pipe

**Found by** the outside test of the known issues.

**Seen.** `mpirun ./solver | tee log`, with a row that says how long a step took. After a restart the job is done, and `mpirun` exits with 5.

**Cause.** The reader has taken a row that the restart undid, and the row comes again with other bytes.

**What is mended.** Rows that `mpirun` has not yet written when it learns of the restart [never reach the pipe](rows-come-out-of-order-after-a-restart.md), and
[a repeated greeting](checkpoint-on-exits-5-after-a-restart.md) is no flaw.

**Why the rest stays.** A pipe cannot take bytes back, which leaves two ways.

- Hold each row until a checkpoint after it is saved. A job with no checkpoints would then print nothing until it ends. The script itself waits for the first row while the job runs.
- Let the old row stand for a new one that differs only in its numbers. But `took 0.31 s` cannot be told from `energy 0.31` of a run that went another way, and the pipe would then
  hold rows of two runs, with exit 0.

So the exit is 5, and the message says to use a file, from which the rows are cut.
