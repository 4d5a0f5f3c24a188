# `mpirun --id` overlooked every edit in the folder of a job in place

**Found by** an independent test of MPI jobs.

**Seen.** Under `--in-place` the same command attached after an input had been rewritten. Under `--no-shared-folder` it did after a file had come that the ranks had looked for.

**Cause.** Nothing was recorded for a job in place, and that passed for no change. Copies recorded no missed names.

**Fix.** A rank with a copy counts as having listed all folders and found all names. A job in place that is done is never attached to: the refusal names `gridspan wait`. To compare the folder's times with the job's end was rejected, since the job's own marker moves the folder's, and the clocks differ.

**Test.** `an_id_does_not_attach_once_anything_that_its_ranks_looked_at_has_changed` in `testing/system/tests/mpi/files.rs`.

**Cost.** A script that gives such a command again must use `gridspan wait`.
