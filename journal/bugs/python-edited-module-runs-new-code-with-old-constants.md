# An edited module ran its new code with its old constants

**Found by** the outside test of the clients.

**Seen.** A file that was edited and not reloaded gave a result that neither version gives.

**Cause.** Values were compared with the file, and code was not. The nodes now run the code that the program has.

**Fix.** [The modules are compared and restored as one graph](python-rebinding-a-dict-overwrites-the-old-one-on-the-nodes.md).

**Test.** `test_a_written_program` in `crates/api/python/tests/test_modules.py`.

**Cost.** See that entry.
