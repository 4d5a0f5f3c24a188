# A file was destroyed if the filter failed that was to write it back from `$TMPDIR`

**Found by** the outside test of the clients.

**Seen.** After `mv line $TMPDIR; filter <$TMPDIR/line >line`, only the filter's first rows were left.

**Cause.** Any file in the original's place was taken to replace it.

**Fix.** Only one of the same length is, as a file that was moved back or the next restart file has. A file that was copied and then rewritten counts too.

**Test.** `so_is_one_that_was_changed_there_or_lies_among_many_others` in `testing/system/tests/mpi/losses.rs`.

**Cost.** If the filter ends well and the job restarts later, the original is kept beside its output, with exit 5.
