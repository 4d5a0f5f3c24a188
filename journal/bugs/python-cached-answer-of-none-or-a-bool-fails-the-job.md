# A cached lookup that had found nothing fails the job

**Found by** the outside review of the fixes to Python's caches.

**Seen.** The lookup ran again on a node, which lacked the user's file.

**Cause.** A cache that holds only `None` is taken for that of a set-up.

**Tried, and undone.** The program's answer was given if the second run failed and the function could return a value. That also passed over a true set-up such as `return library.load(path)`, and a wrong answer is worse than a failure.

**What is mended.** The failure says what to change.

**Test.** `test_a_cached_set_up_that_cannot_be_repeated_fails_the_job` in `crates/api/python/tests/test_modules.py`. The script is among the known bugs.

**Since then** this was replaced: see [the whole family](python-state-was-approximated.md).
