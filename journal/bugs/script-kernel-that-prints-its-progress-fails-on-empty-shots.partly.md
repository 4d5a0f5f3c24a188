# A long-lived kernel that printed its progress failed on empty shots

**Found by** an independent test of the latest fixes.

**Seen.** Under `concat` its job failed if its first shots had no output, though it wrote them through the library.

**Cause.** A kernel that had only printed was taken for one that writes its result to standard output, and a write of nothing left no sign.

**Fix.** Such a write marks the output as meant to be empty, in Python and C. Rust has `declare_empty`.

**What is left.** A kernel that prints and makes no write at all for its first shots looks just like one that prints its result, and needs `--allow-empty`.

**Test.** `test_a_script_that_prints_its_progress_may_write_nothing_for_its_first_chunks` in `crates/api/python/tests/test_cells.py`. The C call has no test.

**Cost.** None.
