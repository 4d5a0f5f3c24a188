# Work from before or during an upgrade was reused unchecked

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** One night of a series ran on a node, or behind a gateway, of the previous release. A table then changed, and the next night exited 0 with the old outputs.

**Cause** A job with no record of its reads passed for one that had read nothing.

**Fix** Without a record the work cannot be confirmed, for a series and for `resume`. A node reports even a kernel that has read nothing.
Two gaps are left. Such a job that is done still gives its result when it is run again under its id, as it must for a retry across an upgrade, if what its command names is the same. And a job that ran on old and new nodes has only the new ones' record, so a file that only the old ones read is not checked.

**Test** `upgrade/main.rs`, `a_series_reuses_no_work_of_nodes_that_did_not_trace_their_kernels`.

**Cost** Such work is computed again until replicas, gateways and nodes are all upgraded.
