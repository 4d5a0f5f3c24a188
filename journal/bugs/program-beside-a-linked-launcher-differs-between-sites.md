# The program beside a linked launcher differed between sites

**Found by** an independent test of kernels and their nodes.

**Seen** Rows of two versions, with exit 0.

**Cause** A link's alias covered its target, and not the target's neighbours.

**Fix** When a program is started through a link to its file, the files of its real folder, or of the prefix above its `bin`, are also entered as `LINK/../NAME`.

**Test** `a_file_that_differs_or_is_missing_under_another_prefix_is_found_whichever_way_leads_to_it`, beside `equal_installations_under_different_prefixes_use_every_site`.

**Cost** More entries in the register. Not measured.
