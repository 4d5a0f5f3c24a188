# An output replaced a file behind a link in a broadcast folder

**Found by** the review of the clients' fixes.

**Seen** `--broadcast model=model -o model/current/vp` replaced the model, where `current` was a link.

**Cause** Packing follows links, and the guard on outputs did not.

**Fix** The guard follows them wherever packing does.

**Test** `run_spares_files_behind_links_and_in_arguments_but_not_the_one_that_the_shell_has_made` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
