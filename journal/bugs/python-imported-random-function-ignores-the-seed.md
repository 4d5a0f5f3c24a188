# An imported `randn` ignored the seed

**Found by** an independent test of the product by a new user.

**Seen.** After `from numpy.random import seed, randn`, all shots drew the same noise.

**Cause.** `randn` is a method of NumPy's one generator, of which a private copy was sent.

**Fix.** `_installed.py` sends by their places the generators of NumPy and of `random`, the decimal context, and the public dictionaries and lists of installed modules. A table brings the program's entries along, since its place alone would lose what the program had set. So does a generator, unless it shows that it was never seeded: its place alone lost a seed that the script had set.

**Test.** `test_a_program` with "NumPy's generator" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Installed modules' names are searched once for each set of loaded modules. Not measured.
