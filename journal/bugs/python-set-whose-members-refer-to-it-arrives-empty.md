# A set whose members referred to it arrived empty

**Found by** the review of the Python fixes.

**Seen.** A sum over such a set was 3000 in a direct call, and 0 in the job.

**Cause.** To give it a steady order, a set was pickled as a call with a list of its members. A member that led back to the set
met that list while it was still empty.

**Fix.** A set is made first and filled afterwards. A frozen one takes a tuple, which is whole before it is used.

**Test.** `test_a_written_program` with "sets whose members refer to them", in `crates/api/python/tests/test_modules.py`.

**Cost.** None.
