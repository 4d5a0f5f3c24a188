# A marked step was cut in two if its suffixes ended in a digit

**Found by** an independent test of the operator's tools.

**Seen.** Under `'restart.{step}'`, `restart.7.u.h5` and `restart.7.v.h5` passed for two steps.

**Cause.** Any text from a number to a number could be the step, such as `7.u.h5`.

**Fix.** A step has no letter just after a dot. To allow only `e`, `E` and `T` was tried first, and took all checkpoints from names such as `2020m01d02`. Such files then have no known step, and take no checkpoint until the pattern is `'restart.{step}.*'`.

**Test.** `a_new_name_begins_a_step_only_if_the_pattern_says_which_number_is_the_step` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** None.
