# A rank that was idle at its first step resumed from another step

**Found by** the outside test of the clients.

**Seen.** Under `--checkpoint-each`, a restarted job exited with 0 and gave 77 for 71.

**Cause.** A first step with nothing to write was taken for a look at the restart file.

**Fix.** Such a rank has read its restart file before, and reads nothing between this open and its close, which Linux counts for each thread. That close now takes a number. Since this is a guess, it also marks the rank's looks, so that its checkpoints pair only with those of ranks that were idle alike, or were taken after the same collective call.

**What is left.** An idle step that reads the file, as HDF5 does at every open, makes exactly the calls of a look. To skip after every look would end the checkpoints of all programs that use HDF5 or Fortran to read their restart files.

**Test.** `a_rank_that_is_idle_at_its_first_step_is_not_taken_to_be_reading` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** If only some ranks read their file and then open it again for writing without reading or writing, before their first checkpoint, all checkpoints are skipped.
