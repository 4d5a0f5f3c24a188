# `wait` kept trying on a stage whose list of chunks was lost

**Found by** an independent test of the operator's tools.

**Seen.** `wait` never ended, and `status` failed as if a replica were out of reach.

**Cause.** The count of copies took a list that could not be read for passing trouble, although every replica had said that it lacks it.

**Fix.** A job's status says if its result is lost. Such a stage is `lost`, `wait` fails, and a new reader is refused, each with the remedy.

**Test.** `a_stage_whose_list_of_chunks_is_lost_holds_up_no_recovery`.

**Cost.** None.
