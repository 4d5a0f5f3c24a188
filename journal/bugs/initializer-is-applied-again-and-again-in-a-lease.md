# An initializer was applied again at each step of a lease

**Found by** an independent test of the clients.

**Seen.** Four equal steps gave 1.5e3, 1.5e6, 1.5e9 and 1.5e12.

**Cause.** Modules got their values once a process, and the initializer ran once a job.

**Fix.** A warm kernel compares the user's modules before and after it has run the initializer again (`_warm.py`). If they differ it exits before it asks for a chunk, and a new kernel takes the job. Taking back the initializer's attributes was tried first, and was wrong: it parted a buffer from a view that the function had cached, and reset a flag that guarded a change to a library. Running it once a kernel was rejected, since one that resets a cache for each step's model would then be wrong.

**Test.** `test_each_job_s_initializer_begins_with_the_values_that_were_sent` in `crates/api/python/tests/test_warm.py`.

**Cost.** A warm job with an initializer walks the modules' objects twice. One whose initializer changes them every time gets cold kernels. Not measured. What it does to an installed package is not seen.
