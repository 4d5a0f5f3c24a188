# `mpirun --id` gave the old answer for a changed program

**Found by** the outside test of MPI.

**Seen** The user's program on the `PATH` was rebuilt, or a file named as `if=FILE` was edited. `mpirun` attached and printed the old answer.

**Cause** Only whole words that were paths were compared.

**Fix** The job also records the user's own programs that its words name on the `PATH`, and the shared files of up to 16 MiB that a part of a word, a script or a parameter file names. Those that the job itself has changed are left out. Ranks are not traced, so a file that nothing spells out is still not compared.

**Test** `an_id_does_not_attach_once_the_users_program_or_a_file_within_a_word_has_changed` in `testing/system/tests/mpi/files.rs`.

**Cost** Those files are hashed at each submission, and `mpirun` asks once more whether its id is taken.
