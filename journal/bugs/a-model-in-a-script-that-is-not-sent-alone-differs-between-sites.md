# A model that a script named differed between sites, unless that script was sent by itself

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** The script was in a broadcast folder, in `--software`, or on the nodes. Two sites' copies differed, and the job exited 0 with rows of both.

**Cause** Only files that were sent by themselves were searched for paths.

**Fix** So are the files in the job's folders that its arguments name, and the scripts on the node that are whole arguments and belong to no installation. A script that only another script runs is still not searched.

**Test** `jobs/reads.rs`, `data_is_the_same_at_every_site_behind_a_link_in_a_folder_of_scripts_and_beside_code`.

**Cost** What those scripts name must now be the same at every site.
