# A store host ignored its site's ports

**Found by** an independent test of the stores.

**Seen.** Behind a firewall, a job with a large result was never saved.

**Cause.** A gateway gave the site's settings only to nodes, and `up --ports` passed over replicas and store hosts.

**Fix.** Both now reach them.

**Test.** `a_store_host_has_its_sites_ports_and_no_room_without_inodes_and_leaves_with_its_replica`.

**Cost.** None.
