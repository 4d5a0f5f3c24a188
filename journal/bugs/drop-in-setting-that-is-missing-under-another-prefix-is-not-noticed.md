# A drop-in setting that was missing under another prefix was not noticed

**Found by** an independent test of the fixes to what kernels read.

**Seen** Two sites with an installation under different prefixes gave a mixed result, with exit 0.

**Cause** A listed folder had no name apart from its path.

**Fix** It has one, like a file.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`.

**Cost** One more entry for each.
