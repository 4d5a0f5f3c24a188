# A job waited for a node that had been revoked

**Found by** the outside test of the known issues.

**Seen** The only site that ever had two nodes lost one to `revoke`. A job with `--nodes 2` was accepted, and waited.

**Cause** A site counted with the most nodes that it had ever had.

**Fix** Each revoked node is taken off that count, and `revoke SITE/node` voids it. What the scheduler has seen since counts in full.

**Test** `a_node_that_was_revoked_is_not_awaited_but_its_successor_is` in `crates/core/scheduler/src/replica/tests/fit.rs`.

**Cost** The log cannot hold a lower count without a new kind of entry. So a new scheduler does not know of a revoked node's successor until it has seen it. If that is away, the job gets exit 3 for five minutes, and then exit 2.
