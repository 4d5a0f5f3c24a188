# A rank's job got a model that the rank had removed

**Found by** the outside test of the record of requests.

**Seen.** A rank moved `model.bin` aside and broadcast that name. The job ran on the old file from the user's disk.

**Cause.** A file that the caller does not see was always taken from its site's exports.

**Fix.** In a rank it is refused if it lies where ranks can remove files.

**Test.** `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export` in `testing/system/tests/mpi/launching.rs`.

**Cost.** None.
