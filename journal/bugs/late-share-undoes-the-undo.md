# A late `share` undid the undo

**Found by** an independent check of clients' records.

**Seen.** A copy of a `share` arrived after `share --undo`, and the colleague could fetch the result again.

**Cause.** The request did not say which state it amended. Nor did `queue allow`.

**Fix.** Both name the count of changes that their client saw, and change nothing after any other. A live client asks again. An order with no effect is counted too, so that it stops an earlier one whose outcome was unknown.

**Test.** `taking_a_share_back_ends_a_wait_and_outlasts_a_late_copy` and `a_late_copy_of_an_allowance_does_not_undo_a_later_one`.

**Cost.** A write for an order that changes nothing, and one more request for `queue allow`.
