# A switched link was not seen if the program found its own library

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** Running a program noted none of the links on its way, so its library was entered only under a path that no other site or release has.

**Fix** Those links are noted, and what is read below their targets is entered by way of them too.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`, beside `equal_installations_under_different_prefixes_use_every_site`.

**Cost** More entries in the register. Not measured.
