# A checkpoint mixed the rows that ranks had begun to print

**Found by** an independent test of MPI jobs.

**Seen.** With no fault, the starts of all ranks' rows formed one row.

**Cause.** So that a checkpoint had it, the start of a line was sent on by itself.

**Fix.** The start stays on its node, and the checkpoint gets a copy among the rank's files. After a restart, the rank's first output continues it.

**Test.** `checkpoints::a_line_that_has_not_ended_is_in_the_checkpoint`.

**Cost.** None. A checkpoint no longer waits 0.2 s for a line's end.

**Also seen** by `restart-file-mixes-the-unfinished-rows-of-ranks`, which now holds. Under `--checkpoint-on` too, a checkpoint mixes the rows that ranks have begun to print, with no fault.
