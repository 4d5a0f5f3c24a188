# `fetch` took a file for the result of the same name

**Found by** an independent test of chains.

**Seen.** `fetch -o gradient` was refused for a job that read `job:step/gradient`.

**Cause.** The name of a held input was taken for a path in the working folder.

**Fix.** Only exported inputs are compared as files. Held ones are followed to the jobs that made them.

**Test.** `an_output_spares_the_files_behind_a_chain_and_those_of_its_options` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** None.
