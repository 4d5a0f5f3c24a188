# A restart failed a job whose ranks map one file

**Found by** the outside check of the known limits.

**Seen.** After one restart the job ran to its end, and then failed.

**Cause.** A checkpoint that might hold a neighbour's later write to a mapping was saved, and only marked.

**Fix.** Such a checkpoint is skipped, and the job's log says how to avoid that. The job restarts from the last sound one, or from its beginning.

**Test.** `a_checkpoint_that_may_hold_a_later_mapped_write_is_skipped` in `testing/system/tests/mpi/slots.rs`. It replaces the test that demanded the failure.

**Cost.** A program that always writes so gets no checkpoints.
