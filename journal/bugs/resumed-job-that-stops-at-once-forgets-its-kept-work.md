# A resumed job that stopped at once forgot its kept work

**Found by** an independent test of the known limits.

**Seen.** Seven saved chunks were counted as none, and were then not copied to new disks.

**Cause.** The salvage ended while the replicas were still reading what the job had taken over.

**Fix.** The inheritance stays in the log until the salvage ends, and the salvage waits for it as a running job does.

**Test.** `a_job_that_stops_at_once_keeps_its_inheritance_until_it_is_salvaged`.

**Cost.** A `resume` after such a stop waits for that reading.
