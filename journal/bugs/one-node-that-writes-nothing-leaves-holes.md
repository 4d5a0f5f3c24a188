# One host that wrote nothing left holes

**Found by** the outside test of the known issues.

**Seen** One host of six lacked the program behind a wrapper, and its chunks were missing from the result.

**Cause** Only a site's outputs as a whole were judged.

**Fix** Each output and each host is judged. The site carries on with its other hosts.

**Test** `one_host_that_skips_its_work_is_left_out_and_its_site_carries_on`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See [the fuller entry](a-site-that-passed-one-check-may-then-write-nothing.md).
