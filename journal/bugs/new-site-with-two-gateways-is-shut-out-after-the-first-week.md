# A new site with two gateways was shut out after the first week

**Found by** the outside test of the operator's tools.

**Seen** Its gateways met each other first, and then refused all the older ones.

**Cause** A daemon that had heard from any second gateway took itself to know all that had joined, and refused unknown ones with expired tickets.

**Fix** It must have heard from another site.

**Test** `operator/keys.rs`, `a_new_sites_gateways_that_meet_each_other_first_still_believe_the_old_sites`.

**Cost** Until then it believes an expired ticket, as a lone gateway always did. Two new sites that meet each other first need `up` with new secrets on the old gateways, or secrets that were made on a gateway's host.
