# A restart file that was renamed from a draft gave no checkpoint

**Found by** an independent test of MPI jobs.

**Seen.** Under `'restart.{step}'`, a program that renamed `restart.7.tmp` to `restart.7` got none.

**Cause.** The draft matched the glob, and was a restart file of no known step.

**Fix.** Under a pattern with `{step}`, a name without a step is no restart file if it ends as a draft does. At first that held for any such name, which cut steps in two that begin with `restart.7.hdr`.

**Test.** `a_draft_that_has_no_step_is_no_restart_file` in `crates/core/folder`.

**Cost.** None.
