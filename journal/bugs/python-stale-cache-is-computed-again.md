# A stale `functools.cache` was computed again on the nodes

**Found by** the review of the Python fixes.

**Seen.** A table that was cached before a setting changed was 1500 in a direct call, and 4500 in the job. A change to a cached
object was lost too.

**Cause.** A cache's entries were neither compared nor sent, since Python has no interface for them.

**Fix.** They are read as the garbage collector sees them, and sent. On a node each call is repeated with a function that only
gives the result. The script's own cached functions travel too. What remains: a result that cannot be pickled, or that would serve
a kernel worse than its own (an unseeded generator, a mapped array, a loaded library, a path on the user's machine), is computed
again, now with a warning. To refuse those would stop the sound jobs that cache a connection or a compiled operator, and whether
such a result is stale could be told only by running the user's function again.

Where such a result holds the value that a changed setting had at the import, and the kernel's own has the new value in its place,
the job now fails and says to clear the cache. A value that was only derived from the setting is not noticed. To compare all of the
two results would fail the sound jobs whose results hold a descriptor, a time or a counter. To send a result with a new lock in place
of its own would send the descriptor that the lock guards.

**Test.** `test_a_result_that_is_computed_again_fails_if_it_had_a_setting_s_old_value`,
`test_a_written_program` with "cached results that are older than a setting, or were changed" and "a cache of the
script's", and `test_a_cached_result_that_belongs_to_its_process_is_computed_again`, in `crates/api/python/tests/test_modules.py`.

**Cost.** A result that is pickled but cannot be loaded fails the job, unless that is for a `__getattr__` or an exception's
`__init__`, which are looked for. Cached results cross the links, however large, and count in a job's identity. A cache that grows between jobs ends warm
kernels. A cached fact about the user's machine, such as its number of cores, is now the user's on the nodes too.
A result with a setting's old value fails a job that asks for it, even if the function does not use that part.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
