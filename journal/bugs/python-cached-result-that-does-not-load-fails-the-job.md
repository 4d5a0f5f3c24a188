# A cached result that could not be loaded failed the job

**Found by** the outside test of the clients.

**Seen.** A `float` whose `__new__` also takes a unit failed a function that never used it.

**Cause.** Its pickle gives `__new__` only the number.

**Fix.** Such a result is computed again, with the usual warning.

**Test.** `test_a_cached_result_that_would_not_load_is_computed_again` in `crates/api/python/tests/test_modules.py`.

**Cost.** None.
