# The keyword `env` was taken for a pick of variables

**Found by** an independent test of the latest fixes.

**Seen.** A function that filtered the environment was refused `CONDA_DEFAULT_ENV`.

**Cause.** The names of keyword arguments are among a function's constants.

**Fix.** They are left out.

**Test.** `test_a_program` with "variables that are filtered beside a keyword that is part of a name", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
