# A chain failed on shots that are numbered anew

**Found by** an independent test of the guides' examples.

**Seen** The second job refused what the first had accepted.

**Cause** The check for held inputs lacked the exception for shots.

**Fix** Both have one check. Neighbouring outputs that share a shot are still refused, since a job may have cut it.

**Test** `every_kind_of_input_gets_the_verdict_of_its_files`, in `testing/system/tests/jobs/chains/admission.rs`.

**Cost** None.
