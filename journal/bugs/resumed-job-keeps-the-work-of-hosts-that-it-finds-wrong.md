# A resumed job kept the work of hosts that it found wrong

**Found by** the third outside test of the core.

**Seen** One host, or two sites together, wrote nothing until a cancel. The resumed job set them aside, and was done with 74 of 80 shots.

**Cause** The log noted only a site that had computed alone, and the job failed only if all its hosts were set aside.

**Fix** [Each site's warrant](restart-of-a-wrong-site-hides-its-combined-work.md) is passed on with the work.

**Test** `so_is_that_of_one_host_or_of_two_sites_by_a_resumed_job`, in `testing/simulator/src/slots/cross_check.rs`.

**Cost** See that entry.
