# A marker that only one site's prefix had was not noticed

**Found by** an independent test of the fixes to what kernels read.

**Seen** Two sites with an installation under different prefixes gave a mixed result, with exit 0.

**Cause** A look that found nothing had a name, and one that found something had none.

**Fix** Both have. Sizes are left out, since they may depend on the prefix.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`.

**Cost** One more entry for each look under a prefix.
