# Kernels drew the same numbers if the script said `mseed`

**Found by** an independent test of the changes to Python.

**Seen.** Every kernel began with the program's unseeded generator.

**Cause.** Any word with `seed` in it counted as a seed.

**Fix.** Only whole parts of a name do.

**Test.** `test_kernels_do_not_share_the_numbers_of_a_generator_that_was_given_none_to_start_from`, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
