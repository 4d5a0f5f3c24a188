# An interrupted second `join` left a host that could not start

**Found by** an independent test of failing writes.

**Seen.** Every later `up` said that the key and the certificate do not fit.

**Cause.** The two were replaced one after the other.

**Fix.** The new key waits under another name until its certificate is saved. A load that finds it there finishes the step.

**Test.** `a_home_keeps_a_pair_that_fits_whichever_write_of_a_new_one_fails`.

**Cost.** One more synced file in a joining.
