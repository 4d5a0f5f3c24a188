# An unsaved step outlived its killed program

**Found by** an independent test of the clients.

**Seen.** A step that had become a job computed on after its lease had ended, and was saved.

**Cause.** Nothing tied that job to the lease.

**Fix.** The entry that ends a lease cancels such jobs.

**Test.** `a_step_that_has_become_a_job_ends_with_its_lease`.

**Cost.** Such a step no longer outlasts an outage that ends its lease.
