# `sum:su` of whole numbers is byte-swapped if a trace has 257 samples

**Found by** the review of the clients' fixes.

**Seen.** With traces that are not numbered, 1 + 1 gave 4.25e37, with exit 0. [The first fix](sum-su-adds-byte-swapped-samples-if-ns-is-257.md) had caused it.

**Cause.** A whole number's low bytes are zero. Swapped, all such samples have the least exponent, so the wrong order seemed the smoother. And 250, swapped, is the rounder 64,000.

**Fix.** Vanishingly small samples count against an order, and no multiple of 256 counts as round. A file whose every header field and sample is as likely both ways is still read as little-endian.

**Test.** `whole_numbers_short_intervals_and_vanishing_samples_do_not_hide_an_su_file_s_order`.

**Cost.** None.
