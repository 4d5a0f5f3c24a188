# Kernels drew the same unseeded numbers

**Found by** an independent test of the clients.

**Seen.** After `from random import random`, every slot repeated the same samples.

**Cause.** Python's generator does not show whether it was seeded, so an earlier fix always sent its state.

**Fix.** The state is sent only if the user's code mentions a seed.

**Test.** `test_kernels_do_not_share_the_numbers_of_a_generator_that_was_given_none_to_start_from`, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None. If the code seeds only another generator, each kernel still draws what a direct call would.
