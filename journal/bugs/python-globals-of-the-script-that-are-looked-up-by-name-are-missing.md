# Globals that are looked up by name were missing

**Found by** an independent test of the clients.

**Seen.** 7 for 21.

**Cause.** Only those that the code names are sent.

**Fix.** Code that calls `globals`, `eval` or `exec` gets a stand-in for each other global, and a kernel's `__main__` refuses the script's names.

**Test.** `test_a_program` with "a global by its name" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
