# A cached set-up drew from a generator and a queue again on the nodes

**Found by** the outside review of the fixes to Python's caches.

**Seen.** The job had other random numbers than a direct call, and lacked a row.

**Cause.** Only dictionaries, lists, sets, attributes and arrays were put back after the second run.

**Fix.** Generators that were sent, and queues, are put back. All other objects are compared before and after, and a difference fails the job. A generator that was not sent is left alone, since the set-up may seed it.

**Test.** `test_a_written_program` with "a cached set-up that draws from generators and a queue", and `test_a_cached_set_up_that_cannot_be_repeated_fails_the_job` in `crates/api/python/tests/test_modules.py`.

**Cost.** The first call reads those objects twice more. A set-up that advances an iterator fails the job.
