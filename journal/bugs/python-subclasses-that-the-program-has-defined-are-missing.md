# `__subclasses__()` lacked the program's classes

**Found by** an independent test of the clients.

**Seen.** 11 for 33.

**Cause.** Subclasses were not followed.

**Fix.** If the user's code names `__subclasses__`, they are sent with their modules, put in the program's order, and compared on the node.

**Test.** `test_a_program` with "subclasses" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** Those modules are sent too.
