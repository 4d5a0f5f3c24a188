# A restarted replica waited for ever for a dismissed witness

**Found by** an independent test of [the witnesses of a start](../witnesses-of-a-start.md).

**Seen.** It did not vote, although all other voters ran. The first form of the witnesses brought this bug.

**Cause.** It had missed the dismissal of the replica whose word it needed.

**Fix.** A witness that has been dismissed is not waited for.

**Test.** `a_tie_breaker_that_has_been_dismissed_is_not_waited_for`, in the consensus crate.

**Cost.** None known.
