# `--site-builds` let a model in `/usr/local` differ

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** `is_software` took all of `/usr` for software.

**Fix** It asks `is_systems`, which leaves `/usr/local` out.

**Test** `all_is_compared_between_sites_but_what_rightly_differs`.

**Cost** Data there is hashed in every job.
