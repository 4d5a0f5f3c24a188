# Rows of a temporary SQLite table stayed behind

**Found by** the outside test of the clients.

**Seen.** The job gave 6 for 4.

**Cause.** Only a main database in memory was searched for rows.

**Fix.** Temporary tables and attached databases without a file are too, and their rows refuse the job.

**Test.** `test_a_connection_with_rows_in_a_temporary_table_is_refused` in `crates/api/python/tests/test_modules.py`.

**Cost.** The job is refused also if each kernel would have made the same rows.
