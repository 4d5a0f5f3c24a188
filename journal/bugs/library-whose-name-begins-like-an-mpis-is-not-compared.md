# A library whose name began like an MPI's was not compared

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** `libpsm` was matched as a beginning, and so exempted `libpsmig.so`.

**Fix** `site_files.rs` lists whole names, without versions. Only `libnvidia-` and `libmca_common_` are families.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`, beside `equal_installations_under_different_prefixes_use_every_site`.

**Cost** An MPI's library that the list lacks needs `per_site` or `--site-builds`.
