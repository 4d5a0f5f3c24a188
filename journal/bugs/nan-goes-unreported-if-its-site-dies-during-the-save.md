# A NaN went unreported if its site died during the save

**Found by** an independent test of the known limits.

**Seen.** The result had a NaN, and neither `run` nor `status` said so.

**Cause.** The warning came from the partials that replicas still held. The result had been made of tiles of one that was now lost.

**Fix.** The scheduler keeps the warning once anything has been combined. That alone was not enough, since the scheduler may be lost with the site.
So each replica keeps it in the same way, and reports it with its tiles or its result.

**Tests.** `a_nan_is_forgotten_with_its_partial_only_until_that_has_been_combined` and `a_replica_tells_of_a_nan_in_its_result_although_the_partial_lay_on_another`.

**Cost.** None.
