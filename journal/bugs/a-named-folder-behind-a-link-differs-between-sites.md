# A named folder behind a link differed between sites

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A kernel entered a named folder through a link, or used `..`. Two sites' copies differed, and the job exited 0 with rows of both.

**Cause** The trace then has the real path, which was compared with the job's paths as they are spelt.

**Fix** A node resolves the job's paths, and checks such a file under the spelt path too.

**Test** `jobs/reads.rs`, `data_is_the_same_at_every_site_behind_a_link_in_a_folder_of_scripts_and_beside_code`.

**Cost** Such a file is hashed twice. A node resolves up to 4,096 paths before a job's first chunk.
