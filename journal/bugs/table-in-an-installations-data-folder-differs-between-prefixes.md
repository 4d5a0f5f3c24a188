# A table in an installation's `data` folder differed between prefixes

**Found by** an independent test of the fixes to what kernels read.

**Seen** Two sites with an installation under different prefixes gave a mixed result, with exit 0.

**Cause** Only a list of folders under a prefix was matched.

**Fix** All of it is, but for an installer's records and the settings of an MPI's own installation.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`.

**Cost** A site's own file under such a prefix must be listed as `per_site`.
