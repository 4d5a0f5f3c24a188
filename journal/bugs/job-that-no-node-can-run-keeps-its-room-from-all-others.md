# A job that no node could run kept its room from all others

**Found by** an independent check of clients' records.

**Seen.** One job's nodes had died. Another user's job waited for the replicas' room that it had reserved, while all other nodes were idle.

**Cause.** A job gave up its room and its place in the queue only if its input or its files were out of reach.

**Fix.** It also does after 3 s without a slot at any site, whether its nodes are gone, drained or withheld by a policy. Slots that ranks have do not count as lacking.
If it had saved nothing by then, it reserves its room again before it gets more chunks.

**Test.** `a_job_that_no_node_can_run_gives_up_its_room_and_waits_for_it_again`.

**Cost.** When its nodes are back, it may wait for the job that took its room.
