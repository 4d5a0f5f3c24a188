# A cache answered for a changed model with the result of its old value

**Found by** the outside test of the clients.

**Seen.** The job gave 6.0 for 2.0.

**Cause.** An entry whose key had changed can no longer be found, but it was sent, and filed under the new value.

**Fix.** Only entries that the table still finds are sent.

**Test.** `test_a_written_program` with "cached results whose argument has changed" in `crates/api/python/tests/test_modules.py`.

**Cost.** Each key is hashed at the submission.
