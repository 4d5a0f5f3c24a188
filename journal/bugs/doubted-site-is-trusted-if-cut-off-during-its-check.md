# A doubted site was trusted if it was cut off during its check

**Found by** the outside test of the core.

**Seen** A site turned empty, was cut off for 6 s, and its empty outputs were used.

**Cause** Silence confirmed a site whose work had been released.

**Fix** Silence releases nothing. The outputs stay withheld, or are computed again.

**Test** `no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
