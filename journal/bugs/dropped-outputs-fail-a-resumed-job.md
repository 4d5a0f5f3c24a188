# Outputs that a cancel had dropped failed the resumed job

**Found by** the simulator's sweep of two mishaps during a cross-check. [An earlier fix](resumed-job-keeps-the-work-of-a-site-that-it-finds-wrong.md) had caused it.

**Seen** A job was cancelled when only a wrong site had given outputs, all of them withheld. Once resumed it failed, saying that some of them were combined.

**Cause** The log noted a site as having computed alone by its count of chunks, which includes withheld ones.

**Fix** The record of a cancelled job counts no chunks for a lone site that cannot have released any.

**Test** `no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** None.
