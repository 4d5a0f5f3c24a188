# The parts of a restart file were taken for steps

**Found by** an independent test of MPI jobs.

**Seen.** Under `'part*'` a checkpoint was cut between `part0` and `part1`, and the restarted job gave a wrong answer with exit 0.

**Cause.** The one number that a pattern left open was taken for the step.

**Fix.** A new name begins a step only under `{step}`. Among numbered files with no mark, only the rewriting of the first does.

**Test.** `whatever_a_step_writes_it_is_cut_before_its_first_change_and_nowhere_else` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** `'restart.*'` takes no checkpoint for `restart.1`, `restart.2` and so on. The log says at the second file to write `'restart.{step}'`.
