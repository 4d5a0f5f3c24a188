# A restart lost rows in a library's own buffer

**Found by** an independent test of MPI jobs.

**Seen.** A table that was kept open with zlib's `gzopen` lacked its first rows after a restart, with exit 0.

**Cause.** Only Python's archives were known to be unfinished while they are open.

**Fix.** So is any file whose name ends as an archive's does, such as `.gz` or `.zst`, whatever writes it. No checkpoint is taken while one is open, and the log names it.

Under another name, an open file to which nothing has been written may have rows in some library's memory, or be a log with nothing to say. Both make the same calls. To object to every such file would take all checkpoints from programs that keep an empty log or lock open. To replace `gzopen` would miss every other library, and callers through `dlopen`.

**Test.** `checkpoints::no_checkpoint_lacks_the_rows_of_an_archive_or_an_asynchronous_unit`.

**Cost.** A program that never closes such a file restarts from its beginning.

**Later.** The stock MPI does the same after a crash at that instant, and `--rerun-on` is exact: see [Legs, and mappings that are refused](../legs-and-refused-mappings.md).
