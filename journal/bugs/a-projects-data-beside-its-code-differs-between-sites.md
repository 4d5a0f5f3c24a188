# A project's data beside its code differed between sites

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** The named folder had an `__init__.py` beside `models/`, or was a project's `share/models`. Two sites' copies differed, and the job exited 0 with rows of both.

**Cause** Both passed for software, of which each site has its own build.

**Fix** Modules at the top of a named folder say nothing of its subfolders, and a folder that the command names below a `share` is data. Headers, and an installation's `etc`, stay each site's own.

**Test** `jobs/reads.rs`, `data_is_the_same_at_every_site_behind_a_link_in_a_folder_of_scripts_and_beside_code`.

**Cost** Those files must now be the same at every site.
