# A waiting command ruined a home that had joined again

**Found by** an independent test of the reserves and renewals.

**Seen.** Its key and certificate no longer fitted.

**Cause.** The fix that renews during a wait saved a certificate for the old key over the new one.

**Fix.** A certificate is saved only if the home still has its key.

**Test.** `a_home_keeps_a_pair_that_fits_whichever_write_of_a_new_one_fails`.

**Cost.** None.
