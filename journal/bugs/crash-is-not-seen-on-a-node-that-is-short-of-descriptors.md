# A crash was not seen on a node that was short of descriptors

**Found by** an independent test under shortages.

**Seen** Half of an output counted.

**Cause** The error of `pidfd_open` was dropped.

**Fix** Any failure to look at a process, but for its having gone, fails the attempt as the node's own fault.

**Test** `an_attempt_that_could_not_be_watched_for_want_of_descriptors_does_not_count`.

**Cost** Such attempts run again.
