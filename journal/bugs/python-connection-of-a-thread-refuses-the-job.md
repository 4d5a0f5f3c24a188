# A thread's connection refused the job

**Found by** the review of the Python fixes.

**Seen.** A module that opens a connection for each thread could not be sent once the program had used it.

**Cause.** All that the thread had in a `threading.local` was sent, and a connection cannot be pickled.

**Fix.** A connection there that the import does not open is left to each kernel, as it is to any new thread, unless it holds rows
in memory or an open transaction. A kernel that opens another database fails. SQLite's connections are known, and those that have
a `dsn`. Any other value that cannot be pickled still refuses the job, since it may be a setting.

**Test.** `test_a_written_program` with "a connection that the thread has opened", and
`test_a_kernel_s_own_connection_does_not_stand_in_for_one_with_other_data`, in `crates/api/python/tests/test_modules.py`.

**Cost.** What the program has set on the connection itself, such as a function or a temporary table, is not sent.
