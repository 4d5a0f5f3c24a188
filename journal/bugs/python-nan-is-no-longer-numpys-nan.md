# `numpy.nan` arrived as another NaN

**Found by** an independent test of the clients.

**Seen.** `picks.count(numpy.nan)` gave 0.

**Cause.** A pickle has only a float's value.

**Fix.** NumPy's NaN and that of `math` are sent by name.

**Test.** `test_a_value_of_the_script_s` with "missing picks" in `crates/api/python/tests/test_exactness.py`.

**Cost.** One look-up for each float that is pickled.
