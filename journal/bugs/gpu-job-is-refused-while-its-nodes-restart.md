# A job was called wrong while its only GPU host restarted

**Found by** the outside test of the known issues.

**Seen** A job that had run seconds before got exit 2, "fits on no node".

**Cause** The scheduler knew only the kinds of node that were there.

**Fix** It remembers for five minutes the kinds that a site has lost. A job that would fit one is tried for as long as any call, and then gets exit 3 with the reason. So does any unfit job in the first five minutes of a scheduler that has not seen all of a site's nodes.

**Test** `a_job_is_only_put_off_while_the_node_that_fits_it_may_be_restarting` and the test after it, in `crates/core/scheduler/src/replica/tests/fit.rs`.

**Cost** In those minutes of a new scheduler, a mistyped tag gets exit 3 after eight seconds, in place of exit 2 after one.
