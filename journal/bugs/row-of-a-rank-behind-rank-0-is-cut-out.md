# The row of a rank behind rank 0 was cut out

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** Under `--checkpoint-on`, ranks printed `t=0.75 energy=0.3333` just after rank 0's checkpoint. After a restart those rows were gone, with exit 0.

**Cause.** [The comparison of a follower's rows](undone-rows-of-other-ranks-stay-with-exit-0.md) guessed from their text, and took its guess for certain. Here a form that every step's row has counted as the row's coming again.

**Fix.** Rows are cut only from a row that occurs once before the restart and once after it, with the rows that lead up to it alike in both, and only if the restarted rank printed nothing earlier but a greeting. A row before the mark is cut only as part of that run, byte for byte. In any other case all the rank's rows stay, and the exit is 5. So it is if another follower prints a spared row, if a row before the mark may have come again, and beyond a million rows. A row that rank 0 itself takes over from a follower is not noticed.

**Test.** `a_followers_row_that_may_belong_on_either_side_stays_and_is_reported` and `a_followers_row_that_another_rank_prints_again_is_reported` in `crates/api/client/src/mpi/rollback.rs`.

**Cost.** Exit 5 after a restart if a follower printed after the checkpoint and none of those rows can be recognised, even where the output is right.
