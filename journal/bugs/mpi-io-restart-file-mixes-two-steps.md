# Ranks resumed from different steps of one restart file

**Found by** the outside test of the shared folder.

**Seen.** The ranks' counts were `8 11 11` for `8 8 8`, with exit 0, under both MPIs.

**Cause.** The MPI's own closes counted as checkpoints of rank 0.

**Fix.** See [mpi-io-restart-file-mixes-steps](mpi-io-restart-file-mixes-steps.md).

**Test.** `a_restart_file_of_mpi_io_counts_once_when_all_ranks_have_written_it` in `testing/system/tests/mpi/checkpoints.rs`, under both MPIs.

**Cost.** As there.
