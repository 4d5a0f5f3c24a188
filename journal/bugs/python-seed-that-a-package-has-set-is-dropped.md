# A seed that a package had set was dropped

**Found by** an independent test of the last fixes.

**Seen.** After `toolkit.make_reproducible(7)`, kernels drew other numbers than a direct call.

**Cause.** Python's generator does not record a seed, so the user's code was searched for the word.

**Fix.** The state itself tells (`_twister.py`): draws and seeding can be undone, and a seed's few words repeat where 624 random ones do not.
The words still decide for a generator that has drawn and shows no seed within its last 1.2 million floats.

**Test.** `test_a_program` with "a generator that a package has given", and `test_kernels_do_not_share_the_numbers_of_a_generator_that_was_given_none_to_start_from`, in `crates/api/python/tests/test_exactness.py`.

**Cost.** About 0.1 s for a job that refers to that generator, if the program has drawn from it.
