# A local job mixed two builds of a solver

**Found by** an independent test of what kernels read.

**Seen.** A solver was replaced in mid-run under `--local`, and the job exited with 0 and chunks of both.

**Cause.** Nothing compared what one attempt had read with what earlier ones had.

**Fix.** The job fails at its end if a file that is older than it has changed between or under its attempts (`local/outside.rs`). A copy with the same bytes is no change, up to 16 MiB.
Kernels can write anywhere on this machine, so data beside what they write is exempt, as in a node's `writable` folder.

**Test.** `a_local_job_fails_if_a_file_that_its_kernels_only_read_is_replaced_by_another` in `jobs/own_files.rs`.

**Cost.** Every local job now notes its kernels' files, as one with an existing output did, and hashes the small ones once. Not measured.
