# A restart file that `creat`, `openat`, `ftruncate` or `unlink` had emptied was saved empty

**Found by** the outside test of the clients.

**Seen.** At the first step of a start, the empty file replaced a good one, and the job gave 72 for 2072.

**Cause.** Only `open` and `fopen` were seen to empty a file.

**Fix.** `creat` and `openat` are seen too. A file that had bytes when it was opened, or when `unlink` or `remove` took its name, is no marker either.

**What is left.** What another process empties or removes is not seen, nor a name within a folder's descriptor.

**Test.** `a_restart_file_that_is_emptied_in_any_way_takes_no_checkpoint` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** A look at the disk when a matching file is removed.
