# One failed repair failed a longer chain for good

**Found by** an independent test of the change that restores a job after a failed repair.

**Seen** Every later reader of the second kept job failed with the first one's old reason.

**Cause** The second job's repair counted as a reader from before the failure, since its job was.

**Fix** A repair counts from its own start.

**Test** `a_cancelled_repair_fails_no_later_reader_of_a_longer_chain` in `jobs/chains/repairs.rs`.

**Cost** None.
