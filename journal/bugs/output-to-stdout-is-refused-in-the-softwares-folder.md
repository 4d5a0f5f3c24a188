# `-o /dev/stdout >FILE` was refused in the software's folder

**Found by** the review of the clients' fixes.

**Seen** `run --software . -o /dev/stdout >image` always exited 2.

**Cause** The file that the shell had just made counted as one of the job's.

**Fix** The guard passes over empty files within a folder, in which nothing can be lost.

**Test** `run_spares_files_behind_links_and_in_arguments_but_not_the_one_that_the_shell_has_made` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
