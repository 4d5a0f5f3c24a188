# An installed package lacked a variable that the script had set

**Found by** an independent test of the known limits.

**Seen.** 2 for 8.

**Cause.** Only the user's own code was refused.

**Fix.** A changed variable that the script or its modules name is refused to packages too, from before they are imported.

**What is left.** A process that a package starts, and compiled code, are not watched.

**Test.** `test_a_program` with "a variable that the script sets for an installed package" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** A script that sets such as `DEVITO_LANGUAGE` must pass it in `env=`. Folders of caches and levels of logging are left to the node.
