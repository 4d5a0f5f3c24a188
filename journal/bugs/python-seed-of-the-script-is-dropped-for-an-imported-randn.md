# The script's seed was dropped for an imported `randn`

**Found by** an independent test of the Python fixes.

**Seen.** The job drew unseeded numbers. A fix for 0.6 had caused it.

**Cause.** The generator was sent by its place alone.

**Fix.** A seeded one brings its state.

**Test.** "a generator that the script has seeded" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
