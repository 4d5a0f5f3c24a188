# An initializer was applied again at each step of a lease

**Found by** an independent test of the clients.

**Seen.** Four equal steps gave 1.5e3, 1.5e6, 1.5e9 and 1.5e12.

**Cause.** Modules got their values once a process, and the initializer ran once a job.

**Fix.** `_undo.py` compares the user's modules before and after the initializer, and puts back its attributes and entries before the next job. If that would not bring back everything, as after a change to an array's cells, the kernel serves no other job. Running it once a kernel was rejected: one that resets a cache for each step's model would then be wrong. Restoring all state was rejected since warm kernels are promised their caches.

**Test.** `test_each_job_s_initializer_begins_with_the_values_that_were_sent` in `crates/api/python/tests/test_warm.py`.

**Cost.** A job with an initializer walks the modules' objects up to four more times in each kernel. One whose initializer changes cells, a list or a `functools.cache` gets cold kernels. Not measured. What it does to an installed package is not taken back.
