# Leases held more cores than a policy gives

**Found by** an independent test of the guards.

**Seen** Visitors were allowed 2 of 12 cores. Three idle leases kept 6 from the site's own user.

**Cause** Each lease was held to the rule's limit, and their sum was not.

**Fix** The leases under one rule share its limit, the oldest first. A slot is sized by the site's first node.

**Test** `the_leases_under_one_rule_keep_no_more_than_its_cores_between_them` in the simulator's `slots/policies.rs`.

**Cost** A younger lease may get no slots at that site. Other users' running chunks are not counted here, so an idle lease can keep the limit free while they use it.
