# A listed replica that had not joined stopped `resume` and series

**Found by** the outside test of the core.

**Seen:** A fourth replica was listed, and one of the three died. Plain jobs ran, but `resume`, `--incremental` and `fetch --partial` exited with 3.

**Cause:** The gateway wanted lists of partials from a majority of the charter's replicas, as it [once did for uploads](replica-that-has-not-joined-yet-holds-up-submissions.md).

**Fix:** It asks all that are listed, and needs a majority of the voters.

**Test:** The end of `a_replica_that_is_listed_and_has_not_joined_holds_up_no_upload` in `testing/system/tests/operator/changes.rs`.

**Cost:** None.
