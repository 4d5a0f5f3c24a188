# A site's ordinary cables were called slow

**Found by** a night in the lab whose cables all had 200 Mb/s.

**Seen** With no fault, gateways made 45 accusations, and sites changed their leaders 24 times.

**Cause** A cable was slow below a fixed 248 Mb/s. The excuse for a busy cable needed that rate too, and looked only at the far end.

**Fix** The pings, and what both ends carry meanwhile, must also be under a third of the site's usual rate: the median of each neighbour's best ping.

**Test** `a_cable_is_judged_against_the_others_of_its_site` in `gateway/checkups.rs`.

**Cost** A cable that keeps a third of the usual rate is not named. Nor is any at a site where most have been slow since the gateway started.
