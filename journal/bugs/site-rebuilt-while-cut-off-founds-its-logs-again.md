# A site that was rebuilt while cut off founded its logs again

**Found by** the second outside test of the operator's tools.

**Seen** A destroyed site came up with its first secret while no other gateway answered. After `invite` and `join --again`, its two replicas elected a leader without a job that was done.

**Cause** Cut off, the new hosts could not know that their names had joined before, and founded logs. Nothing voided those when they were admitted under new keys.

**Fix** A replica whose name has joined more than once drops a log that no leader has ever added to, and joins as a new one.

**Test** `operator/setup.rs`, `a_log_that_was_founded_by_a_site_rebuilt_while_cut_off_is_dropped_when_it_joins_again`.

**Cost** A first replica that gets a new key before the first election does not count for that election.
