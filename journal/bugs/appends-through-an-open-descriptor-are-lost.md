# Appends through an open descriptor were lost

**Found by** the outside test of the shared folder.

**Seen.** With `mpirun prog >>run.log`, where the program appends to `run.log` too, all that was printed later was in no file.

**Cause.** Following a log and delivering a file both gave it a new inode, and deleted the old one whatever had been written to it.

**Fix.** A file that is open for writing is not followed. At the end it gets the job's additions in place, or is kept and named. The original of a followed log is verified before it goes, and loses its former stamp if it is written to. See [the rule of a delivery](edit-during-delivery-is-overwritten.md).

**Test.** `a_file_that_is_open_for_writing_keeps_its_inode_or_is_kept_and_named` and `what_is_written_to_the_original_of_a_followed_log_is_kept` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** A lease for each displaced file, or a search of `/proc` where Linux grants none. A job that replaces or removes an open file now exits with 5.
