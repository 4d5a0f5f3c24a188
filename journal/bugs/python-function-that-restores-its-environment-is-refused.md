# A function that restores its environment was refused

**Found by** an independent test of the Python fixes.

**Seen.** The refusal named `EDITOR`. A fix for 0.6 had caused it.

**Cause.** A listing had a stand-in for every inherited variable.

**Fix.** It has them only for those that the code names, and they can be put back.

**Test.** "variables that are saved and put back" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None.
