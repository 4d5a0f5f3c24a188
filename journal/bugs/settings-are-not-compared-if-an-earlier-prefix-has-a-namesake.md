# Settings were not compared if an earlier prefix had a namesake

**Found by** an independent test of the fixes to what kernels read.

**Seen** Two sites with an installation under different prefixes gave a mixed result, with exit 0.

**Cause** A name stood only for the first prefix that has the file.

**Fix** The name also counts the earlier prefixes that have one.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`.

**Cost** None.
