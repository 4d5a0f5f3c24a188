# A stage stayed a copy short

**Found by** the review of [the reserves](../a-stage-that-loses-copies.md).

**Seen.** A holder was dismissed, and the first reserve had no room. The second had, and was never asked. A stage of release 0.5 had no reserves at all.

**Cause.** Everybody works out the holders from the stage's list and the membership, and neither says who has room.

**Fix.** A reserve that lacks the room says so in the log, and then no longer fills a place. It still counts as a site that may have chunks, so nothing is deleted or called lost for that. A running job also reads from holders that its description does not name.

A stage of 0.5 gets its exporting site as a reserve, if it has only one. No other site is taken: 0.5 did not note `--sites`, so a stage whose user wanted it nowhere else looks the same as one whose user did not mind. If the exporting site is a holder already, such a stage still stays short after a dismissal, and `doctor` says so.

**Test.** `a_reserve_that_has_no_room_is_passed_over`, and `the_exporting_site_becomes_the_reserve_of_a_stage_of_release_0_5`.

**Cost.** A new entry of the log. A reserve that finds room later makes one copy more than was asked for.
