# An optional file was missed if a package got it in a list

**Found by** an independent test of the latest fixes.

**Seen.** `toml.load([path])` found nothing, and the function took its default.

**Cause.** Only tuples and dictionaries among the arguments were searched for the path.

**Fix.** Lists are too, and a file's name alone counts.

**Test.** `test_a_program` with "an optional file that a package is given in a list" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
