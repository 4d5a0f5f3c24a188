# A used id hid and deleted a file of the user's

**Found by** the outside test of the shared folder.

**Seen.** After a killed `mpirun`, a cancel and a remove, a new job with the same id did not see a file in the folder, and its delivery deleted it.

**Cause.** The state folder is named by the id alone, so the new job took the old one's copies of logs for its own.

**Fix.** `mpirun` clears away a state folder whose id names no job: the copies stay, and the user's originals are put back and named. A state folder also records its job's number, so a delivery or a fetch never adopts another job's.

**Test.** `a_job_does_not_inherit_what_a_removed_one_of_its_id_has_left` in `testing/system/tests/mpi/origin.rs`.

**Cost.** Two reads of the log before a submission, only if such a folder is there.
