# An initializer's thread saw its values taken back

**Found by** an independent test of the Python fixes.

**Seen.** A loop on a flag ended. A fix for 0.6 had caused it.

**Cause.** Taking an initializer back was tried on the live modules.

**Fix.** Nothing is taken back.

**Test.** None of its own: the code is gone.

**Cost.** None.
