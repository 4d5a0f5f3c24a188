# A report of copies reaches a leader that was rolled back

**Found by** `every_site_is_upgraded_and_one_rolled_back_under_a_running_night`, which failed once. The fix of [the replicas' recovery](replicas-restored-one-at-a-time-lose-a-result.md) had caused it.

**Seen.** A replica that had just been restarted as the previous release logged "dropped a message that cannot be read". Nothing else went wrong.

**Cause.** It had been the leader, and was back so soon that it was never out of reach. A follower still took it for the newer build, and sent it the new report of its copies.

**Fix.** That report goes only to the very process that has said what it understands.

**Test.** The same test, unchanged. It meets this race only now and then.

**Cost.** None.
