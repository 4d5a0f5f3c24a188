# A backup that matched the pattern mixed two steps

**Found by** an independent test of MPI jobs.

**Seen.** A step wrote `field`, copied `state` to `state.bak`, and wrote `state`. Under `'state*'` a checkpoint had the new field and the old state.

**Cause.** The backup armed a second cut, and `state` fired it as the file that steps begin with.

**Fix.** A step that began with a file of `--restart-files` is not begun again by a restart file.

Without such files, a backup by renaming is still cut before the new `state` is made. To write A, rename it to B and make A again is also how a draft A becomes the restart file B, and there that instant is right.

**Test.** `whatever_a_step_writes_it_is_cut_before_its_first_change_and_nowhere_else` in `crates/core/folder/src/tests/cuts.rs`.

**Cost.** None.

**A later fix.** A rename that only adds an ending without digits, as from `state` to `state.old`, now begins the next step (`checkpoints::a_backup_begins_the_next_step`). A backup of any other name still makes the same calls as a draft.
