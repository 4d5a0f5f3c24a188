# A rank that skipped a step shifted all later checkpoints

**Found by** an independent test of MPI jobs.

**Seen.** Under `--checkpoint-each`, with no collective calls, one rank wrote nothing at step 2. Every later checkpoint had it a step ahead.

**Cause.** Equally many files were taken to mean the same step.

**Fix.** Under `{step}` the ranks' numbers must agree. Otherwise they must also have made equally many sends and receives.

Ranks that exchange nothing through those calls are still only counted. To take no checkpoint there was rejected: ranks that are independent may restart from any steps, and would lose all their checkpoints.

**Test.** `a_rank_that_skips_a_step_is_not_paired_with_the_others_earlier_one` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** A program with no collective calls, whose ranks have unequal numbers of neighbours, needs `{step}`, and the log says so. Each send and receive adds to a counter. Not measured.
