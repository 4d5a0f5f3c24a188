# Ranks that disagreed with their neighbours or another group exited with 0

**Found by** an independent test of the stated limits.

**Seen.** A rank sent two numbers in `MPI_Neighbor_allgather`, or in a broadcast on an intercommunicator, where another expected four, and summed stale cells. `MPI_Barrier` against `MPI_Ibarrier` hung.

**Cause.** Those calls went to the vendor unchecked, and a noted call did not say whether it blocks.

**Fix.** Each rank adds up what it sends in such calls, less what it expects, and `MPI_Finalize` sums that over the world. To compare each call would double the cost of a halo exchange. The message therefore names no call. A persistent call is counted once, as it is made. An intercommunicator's reductions without a root are not counted.

**Test.** `so_do_ranks_that_disagree_with_their_neighbours_or_another_group` in `testing/system/tests/collectives`.

**Cost.** One more reduction of a word in `MPI_Finalize`, and a local look at the topology in each neighbourhood call. Not measured.
