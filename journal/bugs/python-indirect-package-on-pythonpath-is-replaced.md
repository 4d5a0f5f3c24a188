# A package on `PYTHONPATH` that only another imports was replaced

**Found by** an independent test of the known limits.

**Seen.** 1500 for 1480.

**Cause.** Only the imports of what is sent were followed.

**Fix.** A job that uses any installed package sends each loaded module that hides one of the environment's.

**Test.** `test_a_program` with "a package on PYTHONPATH that only another imports" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** It may be sent needlessly.
