# A script with a set could not attach to its own job

**Found by** the outside test of the clients.

**Seen.** Run again under its id, it was refused as "a different job".

**Cause.** A set was pickled in the order of that process's hashes.

**Fix.** Sets are pickled in sorted order.

**Test.** `test_a_retry_attaches_whatever_the_order_of_its_sets` in `crates/api/python/tests/test_jobs.py`.

**Cost.** Pickling a function that refers to millions of Python objects is slower, since each is looked at.
