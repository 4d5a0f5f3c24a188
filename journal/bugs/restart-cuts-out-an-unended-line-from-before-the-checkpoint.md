# A restart cut out an unended line from before the checkpoint

**Found by** an independent test of MPI jobs.

**Seen.** A program wrote binary traces to its standard output. After a restart, those from before the checkpoint were missing, with exit 0.

**Cause.** What followed the last newline was marked as printed after the cut.

**Fix.** All that has been printed belongs before the cut. The node first waits up to 0.2 s for the line's end, so that other ranks' rows do not cut into it.

**Test.** `a_line_that_has_not_ended_is_in_the_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Up to 0.2 s for a checkpoint at which a line is open.
