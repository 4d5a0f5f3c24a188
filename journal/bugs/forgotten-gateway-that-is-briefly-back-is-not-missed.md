# A forgotten gateway that was briefly back was not missed

**Found by** an independent test of the known limits.

**Seen.** It ran for 1.5 s between two freezes, and a glob then left out its files.

**Cause.** It announced its exports only every 5 s.

**Fix.** It announces them within 0.2 s once it has stood still, or reaches a member anew.

**Test.** The script that showed it holds in four rounds. `a_gateway_that_was_forgotten_while_it_was_frozen_is_missed_again` covers the announcement, and no test its promptness, which depends on the clock.

**Cost.** A request for each member that comes back.
