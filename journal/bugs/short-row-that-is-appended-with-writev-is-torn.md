# A short row that was appended with `writev` was torn

**Found by** an independent test of MPI jobs.

**Seen.** About 26 of 49,000 rows of 600 fields had another node's rows in their middle.

**Cause.** Linux splits a write by the number of its pieces too. The regular publishing took only an append of 124 KiB or more for a part.

**Fix.** Linux keeps the file locked for the whole write. So unless the latest append ends a row of text, the node asks to remove an extended attribute that no file has, which needs that lock, and publishes when the request reaches the mount. That also replaces the wait of 10 s after a long append, which a stall could outlast.

To wait for a pause in the appends was rejected: a busy log would never be followed, and a stall looks like a pause.

**Test.** `another_nodes_appends_do_not_cut_into_a_long_one` in `testing/system/tests/folder`.

**Cost.** A short-lived thread each second, for each file that a node of several is appending other than whole rows to.
