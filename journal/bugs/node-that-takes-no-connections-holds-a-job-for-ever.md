# A node that took no connections held a job for ever

**Found by** the outside test of the core.

**Seen.** A compute host's firewall came up while its session with the gateway lived on. Its outputs could not be fetched, and it got the same chunks again for ever.

**Cause.** The gateways' failed visits were at most reported, and not even that at a site with one host.

**Fix.** After ten failed visits in a row, the site's leader names the host and gives it no work, until a visit succeeds. A standby's failures do not count,
since the fault may be its own.

**Test.** `a_host_that_its_sites_leader_has_long_failed_to_call_gets_no_work` in `crates/runtime/daemon/src/gateway/checkups.rs`.

**Cost.** Such a host counts as gone for its MPI ranks too.
