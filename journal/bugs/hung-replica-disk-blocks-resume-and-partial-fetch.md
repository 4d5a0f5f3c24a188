# One replica's hung disk blocked `resume` and `fetch --partial`

**Found by** the outside test of the core.

**Seen:** With one disk of five hung, other jobs ran, and these two commands never answered.

**Cause:** The gateway waited for every replica's list of partials, and a replica whose disk hangs goes on sending heartbeats.

**Fix:** Once a majority has answered, each further replica gets five seconds, and as long again as the majority took. A replica that cannot read the job's folder no longer answers with an empty list.

**Test:** `a_stopped_jobs_work_outlives_every_replicas_disk_and_a_hung_one_holds_up_nobody` in `testing/system/tests/replicas.rs`.

**Cost:** Work that only a very slow replica has is left out of a preview, and computed again by `resume`.
