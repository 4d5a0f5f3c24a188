# A join that was refused after a new root shut out the replica

**Found by** an independent test of the operator's tools.

**Seen.** An invitation from before a change of root failed at the joining host, and yet replaced the running replica.

**Cause.** The gateway honours its own invitations under any root. The host then refused the answer for naming another root.

**Fix.** A host that a gateway has invited takes the root that its site's gateway names, as the site's other members do.

**Test.** `a_revoked_gateways_drain_stands_and_a_new_root_shuts_out_a_dismissed_sites_user`.

**Cost.** None.
