# A full gateway at a job's only site used up its restarts

**Found by** the outside test of MPI jobs.

**Seen** Every restart was placed behind the leader whose disk was full, although its standby had room.

**Cause** A leader was replaced only if it was dead or sick.

**Fix** If a restart cannot do without that site, the full leader gives way to a gateway that has not been full, unless it has other ranks.

**Test** `a_leader_whose_disk_stays_full_gives_way_to_its_standby_for_a_job_that_has_no_other_site` in `testing/system/tests/mpi/losses.rs`.

**Cost** The site's other jobs go through a change of leader.
