# A set-up under `functools.cache` never ran on the nodes

**Found by** the outside test of the clients.

**Seen.** A library's table was never filled, and the job gave 0.0 for 1700.0.

**Cause.** The call's `None` was sent, and its effects outside the user's modules were not.

**Fix.** A cache that has only `None`, or a `bool` for no arguments, runs its function again at a kernel's first call. What that does to the user's modules is undone, since it was sent.

**What is left.** A cached function that has both such effects and another result is not run again.

**Test.** `test_a_written_program` with "a cached set-up, with effects within the modules and outside them" in `crates/api/python/tests/test_modules.py`.

**Cost.** That call copies the modules' containers and arrays. A set-up that cannot run on a node fails the job.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
