# The refusal of a module was swallowed by `except`

**Found by** an independent test of the clients.

**Seen.** 100 for 112.

**Cause.** It was a plain error.

**Fix.** It is noted as other refusals are, also for a module that fails only on the node.

**Test.** `test_a_program` with "a refused import that is caught" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
