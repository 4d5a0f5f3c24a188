# A model that was copied again and again was read half written

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A model was rewritten with the same bytes. From the fourth time on, the output of a kernel that had read a third of it counted.

**Cause** A file that is always found the same was believed under any later stamp, even one with another size.

**Fix** It is believed only at its usual size.

**Test** `node/reads.rs`, `a_file_that_is_copied_again_and_again_is_not_believed_while_it_is_short`.

**Cost** None.
