# A checkpoint with an empty restart file replaced the last good one

**Found by** the outside test of the shared folder.

**Seen.** Under `--checkpoint-on`, ranks resumed from an empty file, with exit 0.

**Cause.** The close with which the MPI makes the file took a checkpoint.

**Fix.** See [mpi-io-restart-file-mixes-steps](mpi-io-restart-file-mixes-steps.md). Rank 0 takes its checkpoint only when all ranks have closed the file, and they wait until it has.

**Test.** `a_restart_file_of_mpi_io_counts_once_when_all_ranks_have_written_it` in `testing/system/tests/mpi/checkpoints.rs`, under both MPIs.

**Cost.** As there.
