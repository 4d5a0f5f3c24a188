# A module with a large table was slow to submit

**Found by** the review of the Python fixes.

**Seen.** An unchanged module with a list of 300,000 tuples took 29 s in place of 1.8 s, and a dictionary of as many lists 82 s in
place of 6.6 s.

**Cause.** Every row was described, and compared, as a part of its own.

**Fix.** A list or a dictionary of 1,000 or more numbers, strings or tuples of those is compared by one digest. Rows that are
lists are still followed one by one, since other objects may share them, so that case is as slow as it was.

**Test.** `test_a_long_table_is_compared_in_one_piece`, and `test_a_written_program` with "long tables that were changed", in
`crates/api/python/tests/test_modules.py`.

**Cost.** If one row has changed, the whole table is sent.
