# The markers of a job in place were left after `wait`

**Found by** the outside test of the shared folder.

**Seen.** After a killed `mpirun --in-place`, `wait` left the `.gridspan-job-ID` links.

**Cause.** Only a delivery removed a marker, and such a job has none.

**Fix.** `wait` removes them from all of the job's folders.

**Test.** `wait_clears_up_after_a_killed_command` in `testing/system/tests/mpi/origin.rs`.

**Cost.** None.
