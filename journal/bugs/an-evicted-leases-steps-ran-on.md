# An evicted lease's steps ran on

**Found by** reading. An unsaved step has a job number of its own, so the eviction of its lease did not name it. Caps and bars go by user, and should bind it as they are.

**Fix.** A site gives up the steps of a lease that it has evicted, and lists a step under its lease.

Its client then submitted the step as a job, which ran at the same site. That job now names its lease, and the site evicts it too. To have the client avoid the site was rejected: it does not learn why its grant has shrunk.
A saved job is a job of its own, and is evicted by itself. `site jobs` lists a lease with the cores that it keeps.

**Test.** `a_lease_is_listed_and_its_eviction_binds_a_step_that_has_become_a_job`, in the simulator's `slots/policies.rs`.
