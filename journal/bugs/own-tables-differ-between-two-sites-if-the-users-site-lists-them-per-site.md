# Two sites' tables were not compared if the user's site listed them as `per_site`

**Found by** an independent test of the fixes to what kernels read.

**Seen** The result mixed them, with exit 0.

**Cause** The user's site left its own files out of its answer, which then said that it had all.

**Fix** Such a file counts as missing there, so the sites that computed are asked.

**Test** `two_sites_tables_are_compared_although_the_users_site_lists_them_as_its_own` in `jobs/versions.rs`.

**Cost** None.
