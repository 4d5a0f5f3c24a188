# A file that was missing under another prefix was not noticed

**Found by** an independent test of kernels and their nodes.

**Seen** Rows with and without an optional table or program, with exit 0.

**Cause** Only a file that was found got a name that is free of its prefix.

**Fix** A miss gets one too, if no prefix on the `PATH` has the file. A library's miss does not, since the loader tries many places.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`, beside `equal_installations_under_different_prefixes_use_every_site`.

**Cost** More entries in the register. Not measured.
