# An empty site was trusted after the others were briefly away

**Found by** the outside test of the core.

**Seen** The only other site was paused for 5 s, and the job was done with the first one's empty outputs.

**Cause** With nobody to ask, the site was confirmed for good.

**Fix** A site that has just left is awaited for 30 s. Empty outputs that are released after that prove nothing for their hosts, which are checked once any output is full.

**Test** `no_two_mishaps_at_any_moments_let_a_wrong_sites_work_through`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
