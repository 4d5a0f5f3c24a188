# A module that noted the time refused its job

**Found by** the review of the Python fixes.

**Seen.** A job that used `BEGAN = time.time()` failed.

**Cause.** Whatever differs at every import was refused.

**Fix.** A reading of the time of day is sent, since it means the same on a node. Two tests of stand-ins now use `time.perf_counter()`, which does not.

**What is left.** A job with an `id` or a series is still refused. The time would make each retry another job, also where no kernel uses it.

**Test.** `test_a_program` with "the time of a module's import", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
