# A colleague's open log lost her rows under `--no-shared-folder`

**Found by** an independent test of MPI jobs.

**Seen.** A rank appended to another account's log. The delivery replaced it, and her later rows were in no file.

**Cause.** Only a file that the job is known to have written to kept its inode, and a copy returns every changed file as a new one.

**Fix.** A changed file of a copy is taken to have been written to.

**Test.** `so_it_is_if_ranks_had_copies_whose_files_all_come_back_as_new_ones` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** Another account's file that a rank has replaced in its copy is written over too, and keeps its owner.
