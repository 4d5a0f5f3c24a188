# An `immutable` export served a stale cache

**Found by** the outside test of the known limits.

**Seen** A tool that had the survey mapped changed it between two jobs, and the second gave the old result with exit 0.

**Cause** The owner's word was taken even for a file that was open for writing.

**Fix** A file that is open for writing is not immutable: it is verified during a job, and its cached chunks are hashed.
What is left cannot be fixed. A mapped write that changes no time, and whose writer is gone or on another host, shows only to a hash of the file, which is the very thing that `immutable` turns off.

**Test** `site/cache.rs`, `a_file_that_is_open_for_writing_is_not_taken_for_immutable`.

**Cost** Three system calls for each read in an immutable export.
