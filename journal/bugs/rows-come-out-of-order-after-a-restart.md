# Rows come out of order after a restart

**Found by** the outside test of MPI.

**Seen.** A command that attached by `--id` after a gateway's death printed rows 9 to 30 and then 1 to 8, and exited with 0.

**Cause.** `mpirun` read all incarnations' streams at once, and asked the replicas for what it had missed only when the job had ended.

**Fix.** It prints one incarnation after another. At a restart it leaves the old gateways, takes from the replicas what it lacks of the earlier
incarnations, and only then reads the new one. The replicas have every row from before the checkpoint. Rank 0's input does not wait for this.

**Test.** `rows_from_before_a_restart_come_first_for_a_slow_reader_and_for_one_that_comes_later`.

**Cost.** One more request at each restart. A reader that is far behind no longer gets what a halted incarnation printed after its last save, which the restart has undone.
