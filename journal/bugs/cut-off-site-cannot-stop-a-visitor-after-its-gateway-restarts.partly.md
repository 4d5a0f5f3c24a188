# A cut-off site could not stop a visitor after its gateway had restarted

**Found by** an independent test of the guards.

**Seen.** Her kernel ran on under `allow = []`.

**Cause.** Only a leader stopped chunks, and only the log makes a leader.

**Fix.** A node without a leader itself stops the chunks that the site's terms bar. It obeys the latest edition of which any gateway has told it, so one with an old disk stops nothing. The script held then, but the test did not: a node with exports has no session until the log has those, so the gateway also tells it the terms while it waits.

**Still open.** `site jobs` and `site evict` still need a leader, which alone knows what runs, and so does a cap that falls without barring a job.

**Test.** `a_node_without_a_leader_stops_its_kernels_once_it_is_revoked_or_their_user_is_barred`, in `testing/system/tests/operator/policy.rs`.

**Cost.** None.
