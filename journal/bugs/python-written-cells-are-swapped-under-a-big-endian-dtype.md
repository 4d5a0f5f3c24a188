# Cells were swapped or unmasked on their way out of a function

**Found by** the review of the Python fixes.

**Seen.** Under `concat` with `dtype=">f4"`, cells from `chunk.write` came back byte-swapped. So did big-endian bytes that were
returned under `sum`. Masked rows in a `deque` lost their masks. Windows of whole rows with joined axes, such as (2, 12) in (4, 3,
4), were refused.

**Cause.** `chunk.write` was always little-endian, though such a result is now read as big-endian. Bytes are reduced as
little-endian cells. Only lists and tuples were searched for masks. A window had to have every inner axis of the result.

**Fix.** In such a job `chunk.write` is big-endian. Bytes under a big-endian `dtype` that is reduced fail the job. Every sequence
is searched for masks. A window may join axes.

**Test.** `test_cells_that_a_function_writes_have_the_order_of_the_concatenated_dtype`,
`test_cells_that_would_be_saved_as_others_fail_the_job` and `test_a_window_may_join_axes`, in
`crates/api/python/tests/test_results.py`.

**Cost.** None.
