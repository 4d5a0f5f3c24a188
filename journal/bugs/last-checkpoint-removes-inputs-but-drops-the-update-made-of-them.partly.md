# A last checkpoint removed inputs, but dropped the update made of them

**Found by** the review of the fixes to the shared folder.

**Seen** A job folded shots into the user's image in place, removed them, and ran out of restarts. The shots were deleted, and the image stayed old. The fix that delivers such a checkpoint had caused it.

**Cause** A checkpoint has only the bytes that the job wrote to the user's file, and those are delivered beside it.

**Fix** With such an update, the delivery keeps every file of the user's that it would replace or remove.
The update itself has [a page of its own](last-checkpoints-update-is-not-applied.md).

**Test** Only the review's script, by hand.

**Cost** None.
