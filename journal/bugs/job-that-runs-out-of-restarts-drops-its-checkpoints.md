# A job that ran out of restarts dropped its checkpoints

**Found by** the outside test of the clients.

**Seen.** A job appended to an earlier run's log, saved checkpoints, and could not restart. No file of any checkpoint came home.

**Cause.** A checkpoint holds none of the user's bytes, and got no list of changes at all if any changed or moved file rested on those.

**Fix.** It always gets one. Of such a file it has what the job wrote, and the user's original is kept.

**Test.** `a_job_that_cannot_restart_leaves_its_checkpoint` in `testing/system/tests/mpi/changes.rs`.

**Cost.** Such checkpoints store that list too. A file that was only moved stays under its old name.
