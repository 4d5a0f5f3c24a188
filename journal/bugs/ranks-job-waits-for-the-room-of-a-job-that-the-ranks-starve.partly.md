# A rank's job waited for the room of a job that those ranks starved

**Found by** an independent check of clients' records.

**Seen.** None of the three ever ended.

**Cause.** A job that lacks slots only because ranks have them kept its room on the replicas, since ranks end by themselves. These were waiting for that room.

**Fix.** While a job for which ranks wait lacks room, such a job gives its room up like any other without slots.

**What is left.** It keeps its files on the gateways, so ranks can still wait for that room.

**Test.** `a_job_that_ranks_starve_gives_its_room_to_their_own`.

**Cost.** None.
