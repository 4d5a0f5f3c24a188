# An optional file that only the user had was ignored

**Found by** an independent test of what kernels read.

**Seen.** Kernels looked for `tables/gain` in vain, and the job exited with 0 and another result than `--local`.

**Cause.** Only the files that kernels had found were held against the user's machine.

**Fix.** A file of data that they missed fails the waiting command too, if the nodes have its folder (`client/src/versions.rs`).
A folder that they lack altogether is taken for the machine's own, since programs look where they were built.

**Test.** `an_optional_file_that_only_the_submitting_machine_has_is_missed_in_a_folder_that_nodes_have` in `jobs/versions.rs`.

**Cost.** One more request for a job that has missed such a path, and a question to the nodes if the user has it.
