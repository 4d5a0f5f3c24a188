# A disk that was full for a moment emptied a file

**Found by** an independent test of the stated limits.

**Seen.** A node's disk was full for under a millisecond, just as a rank wrote a table and did not check the write. The empty table replaced the user's, with exit 0.

**Cause.** The node looked at its disk every 10 ms, and never at its quota.

**Fix.** The ranks' library tells the node of each write to a file on that disk which is short, or fails for lack of room or quota. It sees `write`, `pwrite`, `writev`, `sendfile` and `copy_file_range`, and a stream's failure in `fclose`. The job then restarts, as for a disk that is seen to be full.

A static program has only the node's looks. So has a C stream that is never closed, or whose earlier failure no longer shows in `errno`: the C library's own writes cannot be replaced, and a stream's mark alone may be that of a harmless read, which would restart a sound job on every node.

**Test.** `losses::a_disk_that_is_full_only_while_a_rank_writes_costs_no_file`.

**Cost.** One `statx` after each short write, such as to a full socket. Not measured.
