# `--checkpoint-on` exits with 5 after a restart

**Found by** the outside test of the known issues.

**Seen.** Every rank printed a greeting. After one restart the job was done, and `mpirun` exited with 5.

**Cause.** Any row of a rank other than 0 that came both before and after a restart counted as a flaw.

**Fix.** [All ranks' output is marked at the checkpoint](undone-rows-of-other-ranks-stay-with-exit-0.md). A greeting from before it stands, and the next start greets again, as under the
other two ways of taking checkpoints and as after a restart by hand.

**Test.** `rank_0s_checkpoint_undoes_the_later_rows_of_all_ranks_and_a_greeting_is_no_flaw`.

**Cost.** See there.
