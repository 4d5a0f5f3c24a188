# A rank's job ran on shots that were removed from a share

**Found by** the outside test of the record of requests.

**Seen.** A rank removed a shot from a folder that `--share` had added. A job that it submitted ran on that shot too.

**Cause.** Removed files were looked for only under the working folder.

**Fix.** They are looked for wherever the job's mounts can be written, also by way of links.

**Test.** `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export` in `testing/system/tests/mpi/launching.rs`.

**Cost.** None.
