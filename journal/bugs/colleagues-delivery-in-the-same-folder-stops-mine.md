# A colleague's delivery in the same folder stopped another

**Found by** the second outside test of the clients.

**Seen.** The second of two accounts gave up with "Permission denied" and exit code 5, where it should have waited.

**Cause.** The folder's lock had the first account's `umask`, and was opened for writing.

**Fix.** A new lock is open to all accounts. An earlier build's is opened for reading, which is enough on a local disk.

**Test.** `a_colleagues_lock_can_be_taken` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** None.
