# A module's changes were dropped if its fresh import failed

**Found by** the outside test of the clients.

**Seen.** A module that reads `OMP_NUM_THREADS` lost all its changes.

**Cause.** The failure was ignored. The import is now repeated with the user's variables and files, and the module's numbers and
strings are then all sent. If that fails too, the job is refused as soon as a kernel imports it.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_written_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
