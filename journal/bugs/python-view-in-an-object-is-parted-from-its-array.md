# A view was parted from its array

**Found by** the outside test of the clients.

**Seen.** On the nodes, a write to a grid's inside did not reach the padded array. So it was for a cached pair.

**Cause.** A view was sent as one only if the import had made its array.

**Fix.** If a view and its array are both sent, the job is pickled once more, with the view as a view.

**What is left.** Two views whose array is not sent are still parted, unless one of them shows all of it. To send it could cost far more than they do.

**Test.** `test_a_written_program` with "views that are sent with their arrays" in `crates/api/python/tests/test_modules.py`.

**Cost.** Such a job is pickled twice.

**Since then** views that overlap stay views, or are refused: see [the whole family](python-state-was-approximated.md).
