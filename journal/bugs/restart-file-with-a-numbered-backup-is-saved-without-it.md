# A restart file with a numbered backup was saved without it

**Found by** an independent test of MPI jobs.

**Seen.** Each step renamed `state` to `state.1` under the pattern `'state*'`. The checkpoint had no `state`, and the program began anew among its old results.

**Cause.** A draft that is renamed to a numbered restart file makes the same calls, and the cut was placed for that.

**Fix.** A number that the file got last time too makes a backup, and the cut comes before the rename. With any other number the cut is skipped, and the log says which pattern to give. A backup whose name does not begin with that of its file still looks like a finished draft.

**Test.** `a_header_or_a_numbered_backup_is_not_taken_for_the_next_step` in `crates/core/folder/src/tests/cuts.rs`, and `checkpoints::a_backup_begins_the_next_step`.

**Cost.** The first such checkpoint of each start is skipped. A program that renames `state` to `state.100` needs the pattern `'state.{step}'`.
