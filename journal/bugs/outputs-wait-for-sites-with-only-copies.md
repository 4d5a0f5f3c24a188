# Outputs waited for sites that had only copies of a chunk that hung

**Found by** `a_preview_outlives_the_replica_that_sends_it`, which failed once on a busy machine.

**Seen** Of two chunks one hung, and the other was not saved within two minutes. It usually took over one.

**Cause** The other sites were given copies of the chunk that hung, and so counted as being at their first chunks. Their outputs were awaited until they had been idle for a minute, and for ever if
the kernel used the processor. In the run that failed, a new scheduler began that wait again.

**Fix** A site that has a free slot, and has had only copies for 5 s beyond the usual time, computes the finished chunk for the comparison.

**Test** `a_site_that_has_only_copies_of_a_chunk_that_hangs_is_asked_for_an_output`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** One more chunk at such a site, in a free slot.
