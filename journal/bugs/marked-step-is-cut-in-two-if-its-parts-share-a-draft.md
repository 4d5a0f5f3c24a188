# A marked step was cut in two by a shared draft, or by a row of its table

**Found by** an independent test of MPI jobs.

**Seen.** Even with `{step}`, a checkpoint held half a step.

**Cause.** A name of the same step that was made again or removed, or a change to a file of `--restart-files`, was taken for the next step.

**Fix.** Only a name of another step is certain. The others are believed once each rank has finished as many files as in the step before. Until then the cut is given up.

**Test.** `a_new_name_begins_a_step_only_if_the_pattern_says_which_number_is_the_step` in `crates/core/folder`.

**Cost.** Such a program gets no checkpoint of its first step.

**Also seen** by `marked-step-is-cut-in-two-by-a-row-of-its-table`, which now holds. Even with `{step}`, a checkpoint holds half a step if a file of `--restart-files` is changed between two of its parts.
