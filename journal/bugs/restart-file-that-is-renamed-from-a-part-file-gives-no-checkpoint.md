# A restart file that was renamed from a `.part` file gave no checkpoint

**Found by** an independent test of the operator's tools.

**Seen.** Under `'restart.{step}'`, a program that renames `restart.7.part` to `restart.7` got none.

**Cause.** The draft matched the pattern, and its ending was not among those of drafts.

**Fix.** It is now. A draft with any other ending still takes no checkpoint.

**Test.** `a_draft_that_has_no_step_is_no_restart_file` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** None.
