# Two of three replicas stood still if one restarted as another was lost

**Found by** an independent test of the stores, and a lab test that failed now and then.

**Seen.** One replica was killed for good, and another for a second. No job was taken and nothing could be fetched, although two of three ran.

**Cause.** A start from the mark needed one particular witness, whom the disk had named beforehand. If that was the lost one, it waited for ever.

**Fix.** While all are in touch the disk names nobody, and [time breaks the tie](../witnesses-of-a-start.md#time-as-the-tie-breaker).

**Test.** `two_replicas_of_three_go_on_if_a_follower_restarts_as_the_leader_is_lost` in `testing/system/tests/replicas.rs`. In `crates/core/consensus/src/tests/snapshots.rs`, `two_of_three_go_on_whichever_is_lost_as_another_restarts`, and `a_snapshot_loses_nothing_at_whatever_instant_the_machine_goes_back` for the safety.

**Cost.** Such a restart takes 22 s. Replicas send each other four more small messages a second.
