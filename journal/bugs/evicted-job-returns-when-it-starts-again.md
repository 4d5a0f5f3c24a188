# An evicted job returned when it started again

**Found by** an independent test of the guards.

**Seen.** It ran at the site that had evicted it, though nobody had resumed it. So did an evicted lease's step, which its client submits as a job.

**Cause.** Evictions go by a job's number, and both get a new one.

**Fix.** Each directive gives a job's first number, and a step's lease. The gateway evicts a job if it has evicted either.

**Test.** `a_cap_counts_other_gateways_ranks_and_an_eviction_outlasts_a_new_start`, in `crates/core/scheduler/src/gateway/tenants.rs`, and `a_leases_eviction_binds_a_step_that_has_become_a_job` in the simulator.

**Cost.** A few bytes in a directive for each such job.
