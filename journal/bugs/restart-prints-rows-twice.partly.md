# A restart printed rows twice, with exit 0

**Found by** an independent test of MPI jobs.

**Seen.** The rows of the steps since the restart file came twice. `mpirun` said that they might, and exited with 0.

**Cause.** Only files were watched for growth between a restart file and its cut.

**Fix.** Nodes note how much each rank has printed when the restart file is finished. A restart from a checkpoint that has more names the standard output, and exits with 5.

The rows still come twice. A program that prints step 5's row and then writes step 5's file makes the same calls as one that writes step 4's file and then prints step 4's row. The first needs the row dropped, and the second kept. `gridspan_checkpoint()` has no such doubt.

**Test.** `rows::the_rows_of_all_ranks_are_cut_just_before_the_next_restart_file`, and `crashes.rs`.

**Cost.** A program that prints its progress, as LAMMPS does, exits with 5 after such a restart.

**Later.** The stock MPI does the same after a crash at that instant, and `--rerun-on` is exact: see [Legs, and mappings that are refused](../legs-and-refused-mappings.md).
