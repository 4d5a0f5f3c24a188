# Caps missed ranks behind a gateway that had lost the lead

**Found by** reading.

**Seen.** Not shown on real processes. The new leader could give out the whole cap again.

**Cause.** Each gateway counted only the ranks that it had started.

**Fix.** Gateways report what their ranks hold, and the scheduler tells the site's leader.

**Test.** `a_cap_counts_other_gateways_ranks_and_an_eviction_outlasts_a_new_start`, in `crates/core/scheduler/src/gateway/tenants.rs`, covers the gateway's part.

**Cost.** A few bytes in a report for each MPI job.
