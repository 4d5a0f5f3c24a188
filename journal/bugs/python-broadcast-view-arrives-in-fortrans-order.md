# A broadcast view arrived in Fortran's order

**Found by** an independent test of the Python fixes.

**Seen.** `ravel("K")` was scrambled. A fix for 0.6 had caused it.

**Cause.** An axis with no stride was packed as the innermost.

**Fix.** Strides keep their zeros, signs and gaps.

**Test.** "arrays that repeat, skip or reverse their cells" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
