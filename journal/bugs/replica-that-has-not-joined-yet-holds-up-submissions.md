# A replica that had not joined held up submissions

**Found by** the outside test of the operator's tools.

**Seen:** While a fourth replica was listed and not yet started, one of the three died. Two of three voted, but no upload ended.

**Cause:** A gateway waited for a majority of the charter's list.

**Fix:** It waits for a majority of the voters, which the scheduler's directives name.

**Test:** `a_replica_that_is_listed_and_has_not_joined_holds_up_no_upload` in `testing/system/tests/operator/changes.rs`.

**Cost:** Directives have a new field.
