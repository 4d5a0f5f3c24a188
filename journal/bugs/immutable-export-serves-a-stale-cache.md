# An `immutable` export served a stale cache

**Found by** the outside test of the known limits.

**Seen** A tool that had the survey mapped changed it between two jobs, and the second gave the old result with exit 0.

**Cause** The owner's word was taken even for a file that was open for writing.

**Fix** A file that is open for writing is not immutable: it is verified during a job, and its cached chunks are hashed.
Nor is a file in memory, where a mapped write changes no time even after its writer has gone (`a_file_in_memory_is_not_taken_for_immutable`). Hashing it reads no disk.
A network file system that shows another host's write before its time can still mislead. That shows only to a hash, which is what `immutable` turns off.

**Test** `site/cache.rs`, `a_file_that_is_open_for_writing_is_not_taken_for_immutable`.

**Cost** Three system calls for each read in an immutable export.
