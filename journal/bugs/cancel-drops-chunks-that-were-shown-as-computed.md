# A cancel dropped chunks that were shown as computed

**Found by** `traces::a_resumed_stack_keeps_its_gathers…`, which failed now and then: in 19 of 48 runs at worst.

**Seen** `status` showed four of five chunks as computed. After a cancel and a resume, all five were computed again.

**Cause** The first site's outputs were waiting for another's, to be compared, and a cancel rightly drops such outputs. But they were left out of the count only once most sites had answered.

**Fix** They are always left out. A job whose sites give more outputs still counts as making progress, so no alarm is raised.

**Test** `a_cancel_keeps_every_chunk_that_was_shown_as_computed`, in `testing/simulator/src/slots/cross_check.rs`. The test that found it is unchanged.

**Cost** A job's count stays at 0 until its first outputs are compared. Each site's own count rises as before.
