# A stage was called lost once its first holders' names were used again

**Found by** an independent test of the reserves and renewals.

**Seen.** The user was told to remove a stage that a reserve had whole.

**Cause.** The new sites took the places of the reserves.

**Fix.** A site whose name may have been used before holds the stage too, but puts no reserve out of its place.

**Test.** `a_reserve_takes_a_dismissed_holders_place_and_keeps_it_if_the_name_is_used_again`.

**Cost.** A stage at such a site may get one copy more than was asked for.
