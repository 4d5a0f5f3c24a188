# A reserve without room failed `upgrade wait` for good

**Found by** an independent test of the reserves and renewals.

**Seen.** It filled its cache with part of the stage, and was waited for.

**Cause.** The fix that replaces a dismissed holder did not look at the reserve's room.

**Fix.** A reserve that lacks the room does not begin, and nobody waits for it. `status` and `doctor` say what it lacks.

**Test.** `nobody_waits_for_a_reserve_that_has_no_room`.

**Cost.** None, since [the next reserve is tried](stage-stays-a-copy-short.md).
