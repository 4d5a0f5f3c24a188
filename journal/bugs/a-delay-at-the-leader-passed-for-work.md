# A delay at a site's leader passed for work

**Found by** the simulator's sweep of two mishaps during a cross-check.

**Seen** A site that wrote rubbish at once was silent for 6 s, and the job was done with its outputs. With other mishaps, the job failed for
want of a majority while the third site was silent or changing leaders.

**Cause** The leader timed an output until it heard of it, so one that had waited seemed to have taken the usual time, and spoke for its host.
In a vote, the scheduler counted only on sites whose last report to it had slots.

**Fix** Only the node's own time for a chunk is evidence, and an output speaks only for those that had ended when it was dispatched. A vote waits 30 s
for a site that could lately compute, or that a new scheduler has yet to hear.

**Test** `no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** A vote without a majority may take 30 s longer to fail the job.
