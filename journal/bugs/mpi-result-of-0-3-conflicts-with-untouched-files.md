# An MPI result of 0.3 conflicted with untouched files

**Found by** an independent test of the operator's tools.

**Seen.** `wait` after the upgrade kept every changed file as `NAME.before-ID`, and exited with 5.

**Cause.** Release 0.3 made stamps in another way.

**Fix.** Before a delivery, a file that has the job's stamp by the old rule is given its present one.

**Test.** `only_a_file_that_is_as_the_job_found_it_gets_its_present_stamp` in `crates/api/client/src/mpi/folder/restamp.rs`.

**Cost.** One more `stat` for each changed file of an earlier release's job.
