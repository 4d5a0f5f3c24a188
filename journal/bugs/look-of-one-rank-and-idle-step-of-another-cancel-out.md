# A look by one rank and an idle step of another cancelled out

**Found by** the review of the checkpoints' fixes.

**Seen.** Rank 0 alone read its restart file through a descriptor that could write, and rank 1 had nothing to write at one step. After a node's death the job exited with 0 and gave 1645 for 1636. Either event alone ended all saving.

**Cause.** Both are *looks*: closes that leave the file as it was. The scheduler [compared only how many each rank had had](rank-with-nothing-to-write-falls-out-of-step.md). Equal counts were taken for equal steps, and nothing else could show that ranks were in step.

**Fix.** Each rank also counts its blocking collective calls on communicators of all ranks. A checkpoint is saved in two cases:

- The ranks' looks fell alike: after the same checkpoints, and, where a look had no write beside it, after the same collective call. A digest of that never becomes equal again.
- All ranks took it after the same collective call, and had closed matching files alike since.

A rank that has written before, and only looks between two collective calls, leaves out a number, so that an idle step does not shift the later ones. If that guess is wrong, the ranks fail the second test, and the checkpoint is skipped.

**What no rule can tell.** A rank that is idle at its very first step makes the calls of one that reads its restart file. Collective calls tell the two apart, unless the program makes none between its steps and every other rank has looked once, or unless the idle rank writes before a step's only collective call and the others after it. The guide says so.

**Test.** `ranks_resume_at_one_step_after_a_look_by_one_and_an_idle_step_of_another` in `testing/system/tests/mpi/checkpoints.rs`, and the tests in `crates/mpi/gang/src/rank_launcher/closes.rs`.

**Cost.** One more request to the node at such a close. Ranks that both look and write in turn, with collective calls between their turns and between a rank's look and its write, now have their checkpoints skipped. Format: a checkpoint's list has digests in place of counts, and a new field.
