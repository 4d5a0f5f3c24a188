# Chains, retries and unsaved steps ignored the user's version of a table

**Found by** an independent test of what kernels read.

**Seen.** The user had updated a table, and the nodes had not. A chain's last job, the same `--id` and an unsaved step each exited with 0 and the old table's result.
A step also went on using a site's old copy that an earlier step had confirmed.

**Cause.** Only a job that was waited for was held against the user's machine, and only as that was at its submission.

**Fix.** So are the 32 nearest jobs that it was made from. A retry compares the files as they are now. A step's sites report the digests of its data, and it becomes a job if one differs here.

**Test.** `so_is_one_that_the_kernel_finds_by_itself` in `jobs/versions.rs`, and `test_an_unsaved_step_fails_as_a_saved_one_does_if_this_machine_has_another_version_of_a_file`.

**Cost.** A request for each earlier job. A lease hashes each file of data once, and looks at its stamp at each step.
