# A broken host failed a series whose new shots are costly

**Found by** the third review of the cross-check.

**Seen** A host was set aside in a series' second job, which then failed for the sound work of the first.

**Cause** The time of the first job's cheap shots was compared with that of a costly one.

**Fix** Earlier work is not too quick if it is full, and another site was as quick then and takes the usual time now.

**Test** `nor_does_one_that_breaks_when_the_chunks_have_become_far_slower`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** If two sites printed errors together and only one is mended before a resume, their earlier work passes, as it does if both are.
