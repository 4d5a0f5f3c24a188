# A transposed array passed as a window or under concat

**Found by** the outside test of the clients.

**Seen.** It was laid out flat, in the wrong order.

**Cause.** Only whole reduced results had their shape checked.

**Fix.** A window with several axes must be whole rows of the result. Under `concat`, the result's shape may join or split an
output's axes, but not cut across them. A `Crop` must match its array too.

**Test.** `test_an_array_that_does_not_lie_in_the_result_s_rows_fails_the_job` in `crates/api/python/tests/test_results.py`.

**Cost.** A function that meant such an array to be laid out flat must `ravel` it, as the error says.
