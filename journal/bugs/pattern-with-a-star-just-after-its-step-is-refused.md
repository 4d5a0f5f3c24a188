# A pattern with a star just after its step was refused

**Found by** an independent test of MPI jobs.

**Seen.** `state.{step}*` was said to have a recursive wildcard.

**Cause.** The mark stands for a digit and a star, which made two stars.

**Fix.** One of them is dropped.

**Test.** `a_new_name_begins_a_step_only_if_the_pattern_says_which_number_is_the_step` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** None.
