# A program in `libexec` under another prefix was not compared

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** Only `share` and libraries were matched across prefixes.

**Fix** All of an installation's folders are. Scripts and settings hold their prefix, so they are hashed without their absolute paths. To blank only the host's own prefix was not chosen: a verbatim copy holds the original's, and would then differ.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`, beside `equal_installations_under_different_prefixes_use_every_site`.

**Cost** More entries in the register. Not measured. A compiled file that holds its prefix differs, as one in `bin` does.
