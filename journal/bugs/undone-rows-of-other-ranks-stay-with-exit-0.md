# Undone rows of other ranks stay, with exit 0

**Found by** the outside test of MPI.

**Seen.** Under `--checkpoint-on`, rows with a time in them were kept from both starts: 46 rows for 40.

**Cause.** Only rank 0's output was marked at a checkpoint. Of the other ranks, `mpirun` noticed only rows that came again byte for byte.

**Fix.** Rank 0's checkpoint now marks every rank's output, and rank 0 waits until all nodes have done so. A row that was printed before a message to rank 0 is
then on one side of the mark, and one that follows a message from it on the other. Rows after the mark are undone, as rank 0's are.

Between those two messages a rank may be ahead of rank 0 or behind it, and no clock can tell. So `mpirun` compares each rank's rows on both sides of its mark with what
that rank prints after the restart (`mpi/followers.rs`). A row before the mark that comes again is cut too, and a row after it stays if only later ones come again.
If the comparison leaves a doubt, the rows stay and the exit is 5. That comparison [was later made strict](row-of-a-rank-behind-rank-0-is-cut-out.md).

**Test.** `rank_0s_checkpoint_undoes_the_later_rows_of_all_ranks_and_a_greeting_is_no_flaw`, `a_followers_rows_stand_once_though_it_was_ahead_of_rank_0_or_behind_it` and `a_followers_row_that_may_belong_on_either_side_stays_and_is_reported`.

**Cost.** Under `--checkpoint-on`, each checkpoint holds rank 0 for one round trip to the farthest site, and for as long as a site or node is silent.
There are new calls between gateways and nodes, and a mark in the saved output may name a rank. Earlier builds ignore both, and their rows are judged as before.
