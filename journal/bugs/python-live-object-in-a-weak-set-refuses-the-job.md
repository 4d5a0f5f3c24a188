# A live object in a weak set refused the job

**Found by** the review of the Python fixes.

**Seen.** A module lists its live objects, to close them at exit. One with a lock refused a job that never used it.

**Cause.** Every entry of a weak collection had to be pickled.

**Fix.** An entry that cannot be, and that is compared by identity, arrives as a stand-in. The collection has the right length,
and any use of the stand-in fails with the reason.

**Test.** `test_a_written_program` with "live objects that cannot be sent, and are not used", and
`test_a_job_fails_if_it_uses_a_live_object_that_could_not_be_sent`, in `crates/api/python/tests/test_modules.py`.

**Cost.** A job that does use the object fails on the nodes, and is no longer refused at once. The entries are pickled twice.
