# An optional file in a folder beside a module seemed absent

**Found by** an independent test of the clients.

**Seen.** 1.0 for 2.5.

**Cause.** A path was excused if any of its parts was a name that did not lie beside the module.

**Fix.** Only whole paths are excused, which were looked for on the user's disk.

**Test.** `test_a_program` with "an optional file in a folder" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
