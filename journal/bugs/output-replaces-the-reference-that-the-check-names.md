# An output replaced the file that `--check` names

**Found by** an independent test of the clients.

**Seen.** The reference held the result, with exit 0.

**Cause.** The check's words were not searched for paths.

**Fix.** They are, as the kernel's are.

**Test.** `an_output_spares_what_the_check_names_and_what_kernels_have_read` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** None.
