# The same command was refused once its export allowed another site

**Found by** an independent test of the operator's tools.

**Seen.** After a change of `sites`, a command with its job's `--id` was called another job. The first job on a stage exited with 2 for the same reason, although it ran.

**Cause.** Jobs were compared by the sites that remained once exports' rules had narrowed them.

**Fix.** A job remembers what its user had allowed, and is compared by that.

**Test.** `loosened_rules_open_a_stage_whose_folders_have_gone_and_change_no_jobs_identity`.

**Cost.** A list of sites in such a job's description.
