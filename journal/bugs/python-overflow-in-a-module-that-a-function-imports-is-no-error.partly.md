# A warning was no error in a module that the function imported

**Found by** an independent test of the latest fixes.

**Seen.** A table held an infinity where a direct call raised.

**Cause.** No warning was an error during any import, since the program has usually loaded the module before.

**Fix.** That excuses only installed packages.

**What is left.** An installed package that the program has not loaded. A list of those would make each retry another job.

**Test.** `test_a_program` with "a warning in a module that the function is the first to import", in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
