# A hook listed a class twice with a parent of the script's

**Found by** the outside test of the clients.

**Seen.** A list that `__init_subclass__` fills had two entries for one.

**Cause.** What hooks do on a node was undone only in the modules.

**Fix.** It is undone in the script's classes that the new one derives from too.

**Test.** `test_a_written_program` with "a hook that lists a class with a parent of the script's" in `crates/api/python/tests/test_modules.py`.

**Cost.** None.
