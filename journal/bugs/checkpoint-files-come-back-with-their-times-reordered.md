# A rank's restart files came back with new times

**Found by** the outside test of MPI jobs.

**Seen.** A program that goes on from its newest restart file took the older one, and doubled a step, with exit 0.

**Cause.** A checkpoint kept only the bytes of the files in `$GRIDSPAN_CHECKPOINT`, and they were written back in the order of their names.

**Fix.** A checkpoint also has each rank's layout: every name, what it is, and its time. Links are made last, so that a node makes nothing by way of one.

**Test.** `files_come_back_with_their_times_links_and_empty_folders` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A checkpoint's entry in the log has a new field, and is up to twice as long. Folders and links count among its 50,000 files. Earlier checkpoints are restored as before.
