# Settings that were read from a file fell back to their defaults

**Found by** the outside test of the clients.

**Seen.** `settings.py` read `settings.json` beside it, and the nodes used the defaults.

**Cause.** The fresh import saw the user's files, so nothing seemed changed.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_written_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
