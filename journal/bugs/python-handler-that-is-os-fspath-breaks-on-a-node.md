# A pool of processes could not be handed `os.fspath`

**Found by** an independent test of the clients.

**Seen.** `pool.map(os.fspath, …)` failed in a kernel with an error of `pickle`. So did `os.stat`, and `os.system` under `local=True`.

**Cause.** Kernels replace those functions, to watch them. The stand-ins had names that led to the originals, or to nothing.

**Fix.** Each bears the name under which `os` holds it.

**Test.** `test_a_kernel_can_hand_a_function_of_os_that_is_watched_to_a_pool_of_processes` in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
