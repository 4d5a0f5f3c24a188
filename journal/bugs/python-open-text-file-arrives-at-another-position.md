# An open text file arrived at another position

**Found by** an independent test of the clients.

**Seen.** 500 for 1500.

**Cause.** A position in bytes was taken for one in characters.

**Fix.** It is found from the text that is left.

**Test.** `test_a_program` with "an open text file" and its neighbours, in `crates/api/python/tests/test_exactness.py`.

**Cost.** The rest of the file is read once more.
