# Single columns were scrambled under `concat`

**Found by** an independent test of Python.

**Seen.** Outputs of the shape (3, 1) for a result of (3, 2) were laid end to end, with exit 0.

**Cause.** The check of a chunk's shape skipped every output with only one axis longer than 1.

**Fix.** An output with the result's number of axes and its first size is checked too, and fails with the advice to transpose or ravel it.

**Test.** `test_an_array_that_does_not_lie_in_the_result_s_rows_fails_the_job` in `crates/api/python/tests/test_results.py`.

**Cost.** A column (n, 1) that was meant as a row of a square result must be ravelled.
