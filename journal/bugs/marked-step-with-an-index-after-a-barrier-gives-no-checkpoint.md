# A marked step with an index after a barrier gave no checkpoint

**Found by** an independent test of MPI jobs.

**Seen.** Under `--checkpoint-each`, none was taken.

**Cause.** The ranks' counts of collective calls had to agree, even where the names proved the step.

**Fix.** With `{step}`, only the names are compared.

**Test.** `files_of_one_marked_step_may_follow_different_collective_calls` in `crates/core/folder`.

**Cost.** None.
