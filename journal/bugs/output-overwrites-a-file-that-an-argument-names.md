# An output replaced a file that an argument named

**Found by** the review of the clients' fixes.

**Seen** `-o velocity -- prog if=/data/velocity` replaced the model.

**Cause** The guard on outputs looked at the arguments of MPI jobs only.

**Fix** `run`, `fetch` and `report` spare each file whose absolute path is in an argument or a variable.

**Test** `run_spares_files_behind_links_and_in_arguments_but_not_the_one_that_the_shell_has_made` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
