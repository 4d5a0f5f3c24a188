# A cancel removed inputs, but dropped the update made of them

**Found by** the outside test of the clients.

**Seen** A job folded shots into an image that only a dead `mpirun` could read. After a cancel the shots were deleted, and the image was old.

**Cause** The guard for such updates covered only checkpoints.

**Fix** It covers every set of files that is delivered.

**Test** `losses::a_cancel_that_cannot_apply_an_update_keeps_what_it_was_made_of`.

**Cost** None.
