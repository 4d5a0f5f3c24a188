# An output replaced a model in a folder that the command names

**Found by** an independent test of the clients.

**Seen.** The model that the kernel had read held the result, with exit 0.

**Cause.** Only files that are named whole were spared.

**Fix.** Before an output replaces an older file, the job's record of reads is asked. `run` then exits with 1, and the result waits for `fetch`. Refusing every file in a named folder was rejected, since last night's image often lies there.

A local job whose output exists has its kernels' files traced, and stops at the first that opens it. An unsaved step looks in its sites' registers. A colleague, who may not see the record, asks about the one path.

**Test.** `an_output_spares_what_the_check_names_and_what_kernels_have_read` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** One request if the output exists already.
