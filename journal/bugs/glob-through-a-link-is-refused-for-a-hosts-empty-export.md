# A glob through a link was refused for a host's empty export

**Found by** an independent test of the last fixes.

**Seen.** A host that lacked the link exported an empty folder at its target, and the job was refused.

**Cause.** Only an absent folder was passed over.

**Fix.** So is one with no file. If it has had any, the check for lost files still refuses the job.

**Test.** `a_glob_may_not_pass_over_a_host_that_lacks_the_link_to_its_export` in `listing_merge.rs`.

**Cost.** None.
