# A restart file that was written in two opens was saved half new

**Found by** an independent test of MPI jobs.

**Seen.** Each step updated two records, each in its own `open`. The checkpoint that stood through the next step was cut between them.

**Cause.** Any write over a finished file's bytes began the next step.

**Fix.** Only a write over bytes that this step wrote does, and none does once a step has begun by emptying that file.

A step that writes the same bytes twice, in two opens, still looks like two steps until then: `echo 0 cells >state; printf 1 1<>state` is a header that is completed, or a second step in place. `{step}` and `gridspan_checkpoint()` tell them apart.

**Test.** `whatever_a_step_writes_it_is_cut_before_its_first_change_and_nowhere_else` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** A program that writes slots of one file in turn gets one checkpoint for each round of them.
