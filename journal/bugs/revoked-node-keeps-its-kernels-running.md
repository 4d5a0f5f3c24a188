# A revoked node kept its kernels running

**Found by** an independent test of the guards.

**Seen.** They wrote to a shared folder for minutes after the revocation and a `cancel`.

**Cause.** The node took the refusal for a gateway out of reach, and kept its work for the next leader.

**Fix.** A node that has no leader, and is refused as revoked or dismissed, drops its jobs and its warm kernels. An expired certificate does not count, since that may be a wrong clock.

**Test.** `a_node_without_a_leader_stops_its_kernels_once_it_is_revoked_or_their_user_is_barred`, in `testing/system/tests/operator/policy.rs`.

**Cost.** None.
