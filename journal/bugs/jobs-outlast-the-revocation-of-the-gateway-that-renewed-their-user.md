# Jobs outlasted the revocation of the gateway that had renewed their user

**Found by** an independent test of the operator's tools.

**Seen.** She was shut out, and her job ran on.

**Cause.** Only her certificate said who had renewed it, and the scheduler never sees that.

**Fix.** A gateway's record lists the users of others whom it has renewed, and the maker of each invitation that it has honoured. `Membership::unfounded` is now the one place that revokes those whose admission no longer holds.

**Test.** `a_users_jobs_end_with_the_gateway_that_has_only_renewed_her`, in `testing/system/tests/operator/names.rs`.

**Cost.** The first such renewal changes the membership, and so needs room on that gateway's disk. Renewals under 0.5 are not known.
