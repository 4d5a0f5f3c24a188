# A set of numbers had another order in the job

**Found by** the review of the Python fixes.

**Seen.** `list(set(range(0, 200, 8)))` differed between a direct call and the job.

**Cause.** Every set's members were sorted by their text, so that a retry would be the same job.

**Fix.** A set of numbers, whose hashes are the same in every process, is pickled as Python pickles it.

**Test.** `test_a_written_program` with "the order of a set of numbers", in `crates/api/python/tests/test_modules.py`.

**Cost.** None.
