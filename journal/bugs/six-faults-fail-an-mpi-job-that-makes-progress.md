# Six faults failed an MPI job that was making progress

**Found by** the outside check of the known limits.

**Seen.** A job that saved new checkpoints between six faults failed with "--max-restarts 5 allows no more".

**Cause.** The usual limit counted all restarts.

**Fix.** Unless `--max-restarts` is given, only the restarts since the last new checkpoint count, up to 100 in all.

**Test.** `only_the_restarts_since_the_last_new_checkpoint_count_against_the_usual_limit` in `crates/core/scheduler/src/gang/tests.rs`.

**Cost.** A job has a new field. A program that takes a checkpoint and is killed at every start fails after 100 restarts, and not 5.
