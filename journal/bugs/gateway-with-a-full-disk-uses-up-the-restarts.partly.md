# A gateway's full disk used up a job's restarts

**Found by** the outside test of the clients.

**Seen.** Every restart was placed behind the same gateway, although two other sites had room.

**Cause.** The scheduler learned only that something was lost.

**Fix.** The gateway says that it lacked room. The restart leaves its site out if all ranks fit elsewhere, and after a second time if any slot is left.

**What is left.** A job that has no other site needed [another fix](full-gateway-of-a-jobs-only-site-uses-up-the-restarts.md).

**Test.** `a_job_leaves_a_gateway_whose_disk_stays_full` in `crates/core/scheduler/src/gang/tests.rs`.

**Cost.** Format: a field in a site's status, which earlier builds ignore. A new scheduler learns it again, for one more restart.
