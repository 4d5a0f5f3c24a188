# A Python import from a colleague's folder stopped the delivery

**Found by** the second outside test of the clients.

**Seen.** Python left a `__pycache__` in a subfolder that the user may not write. None of the job's files came home, with exit code 5.

**Cause.** Ranks see every folder as their own, and a delivery that cannot be finished is not begun.

**Fix.** Python's cache is left out where the user may not write, as Python itself would have done. Any other file in such a folder still stops the delivery before it changes anything, and `fetch` into another folder has it.

**Test.** `pythons_cache_is_left_out_of_a_colleagues_folder` in `crates/api/client/src/mpi/folder/commit/tests/colleagues.rs`.

**Cost.** None.
