# A stage was called lost while its gateway got a new key

**Found by** an independent test of the operator's tools.

**Seen.** `status` told the user to remove an intact stage.

**Cause.** A revoked gateway did not count as away.

**Fix.** A gateway is away from its first joining until it is dismissed or succeeded.

**Test.** `a_holder_that_is_away_has_lost_nothing_and_holds_up_only_the_other_holders`.

**Cost.** Readers wait for a revoked gateway until it is replaced or dismissed.
