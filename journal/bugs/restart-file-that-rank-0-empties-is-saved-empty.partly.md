# A restart file that rank 0 had emptied was saved empty

**Found by** the outside test of the clients.

**Seen.** Rank 0 emptied and closed the file, and then all ranks wrote their parts. After a restart the job exited with 0 and gave 72 for 2072.

**Cause.** Every close after a write took a checkpoint: that of the empty file, and that of rank 0's part, whether or not the others had written theirs.

**Fix.** A close that leaves empty a file which had bytes takes none. Under `--checkpoint-on`, nor does any empty file once the process has filled one later. If such a file changes between rank 0's close and the end of the next barrier or `MPI_Allreduce`, other ranks write it too, and from then on the checkpoint is taken there.

**What is left.** A new, empty file cannot be told from a marker, and the first late write shows only afterwards, so each can be the checkpoint until the next replaces it. A header that rank 0 closes makes the calls of a whole restart file. To wait for a barrier after every close would mix steps in programs whose other ranks write before rank 0.

**Test.** `a_restart_file_that_is_emptied_first_counts_when_all_ranks_have_filled_it` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A restart file that rightly becomes empty loses that checkpoint.
