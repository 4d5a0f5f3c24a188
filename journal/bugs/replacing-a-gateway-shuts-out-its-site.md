# Replacing a gateway could shut out its site

**Found by** `changes::nodes_follow_their_site_to_a_new_gateway`, in CI and with daemons paused at random.

**Causes.** There were two races.

1. A node heard of the dismissal before the new gateway did, and renewed there. That gateway kept the old one as a sponsor. The node had no reason to renew again, and the old gateway's revocation ended it.
2. The old gateway stopped before the site's replica had heard of the new one. A replica hears everything through its own gateways, so it was stranded.

**Fix.** A member refuses a certificate from a gateway that has not heard of a sponsor's dismissal, and asks again. `dismiss` waits until each replica of the site reports another gateway.

Refusing every certificate that names a dismissed sponsor would be simpler, and wrong: a gateway rightly keeps that sponsor for replicas and for nodes that came late, and those could never have renewed.

**Tests** `a_node_that_hears_of_a_dismissal_before_the_successor_does…` and `a_gateway_is_dismissed_only_once_its_replicas_have_heard…`. Each forces its order by stopping daemons. Each failed 3 of 3 runs with the programs of 4d12ccf8.

**Cost** One field in a daemon's health. `dismiss` waits up to 30 s for a replica that is down, and then warns.
