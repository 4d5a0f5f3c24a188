# A replica that restarted while it was cut off stopped two of three

**Found by** an independent test of the replicas' fixes.

**Seen.** One replica was lost, and another was out of reach for 25 s. The third restarted within a second, and waited for the lost one for ever.

**Cause.** Its mark's readings of the others' clocks were renewed only by their messages, so they were stale although it had just run.

**Fix.** A running replica moves them on by its own clock, a little slower.

**Test.** `a_replica_that_has_long_been_cut_off_restarts_and_goes_on_with_either_other` in `crates/core/consensus/src/tests/snapshots.rs`.

**Cost.** None. After five hours of silence the margin for drift has used up a reading's freshness.
