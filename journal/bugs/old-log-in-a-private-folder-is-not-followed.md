# An old log in a private folder was not followed

**Found by** the review of the delivery's fix.

**Seen.** A job appended to a log of mode 644 in a subfolder of mode 700. `tail -f` showed nothing until the job had ended.

**Cause.** The original of a followed file is kept in the job's state folder, where others could have read this one. So it was not followed at all.

**Fix.** The original is kept below one folder for each closed folder on its way, with the same mode, group and access list.

**Test.** `an_old_log_in_a_private_folder_is_followed_and_its_original_is_as_well_hidden` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** The state folder has a new form for such originals, and the earlier one is still read. It is not used if the job's first site runs an earlier release. If only the user's own site does, and serves the folder as an export, its hosts cannot find that original, and report the log as changed.
