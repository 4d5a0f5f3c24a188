# A cached method that converts its object did so again on the nodes

**Found by** the outside review of the fixes to Python's caches.

**Seen.** The job gave 1500000 for 1500.

**Cause.** A cached set-up runs again on a node, and only what it did to the modules was undone. Its arguments, the script's cached results and arrays that came in a pickle were left out.

**Fix.** Those are put back too. A set-up whose cache the kernel has cleared is not undone, since the call is a new one.

**Test.** `test_a_written_program` with "a cached set-up of an object", "a cached set-up that changes the script's arrays through another", "a cached set-up that changes a cached result of the script's" and "a cached set-up that the function clears" in `crates/api/python/tests/test_modules.py`.

**Cost.** The first call copies those objects too.
