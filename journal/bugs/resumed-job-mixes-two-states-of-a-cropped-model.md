# A resumed job mixed two states of a cropped model

**Found by** an independent test of the known limits.

**Seen.** The model was rewritten with its date kept while the resumed job was queued. The result had chunks of both states, with exit 0.

**Cause.** The stopped run had read only a part of the model, so the log had no digest to hold the touched file against.

**Fix.** A resumption that keeps work carries the digests that its client has just taken.

**Test.** `work_is_resumed_with_the_digest_of_a_model_that_was_read_only_in_part`.

**Cost.** 32 bytes a file. The client hashed them already.
