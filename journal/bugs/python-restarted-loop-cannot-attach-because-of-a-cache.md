# A restarted loop cannot attach to its job if its module has a cache

**Found by** the outside test of the clients.

**Seen.** A loop that was run again from its second job was refused under that job's `id`.

**Cause.** Cached results are sent, and so are part of the job. The first run's cache also held the first job's result.

**Fix.** Only the refusal, which now says to call `cache_clear()` before each job. A result that only one run has cached may be older
than a setting, or have been changed in place, and the other run would compute another. To attach regardless could give a wrong answer.

**Test.** `python-restarted-loop-cannot-attach-because-of-a-cache.sh` in `testing/known-bugs/clients` is expected to fail.

**Cost.** None.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
