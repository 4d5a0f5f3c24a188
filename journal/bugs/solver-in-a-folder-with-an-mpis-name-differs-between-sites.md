# A solver in a folder with an MPI's name differed between sites

**Found by** an independent test of the fixes to what kernels read.

**Seen** The result mixed two versions of `libexec/openmpi/solver`, with exit 0.

**Cause** All in such a folder passed for the site's MPI.

**Fix** Only plug-ins and settings do.

**Test** `all_is_compared_between_sites_but_what_rightly_differs`.

**Cost** None.
