# A restart file whose header is written last was saved without it

**Found by** an independent test of MPI jobs.

**Seen.** A step wrote its restart file, and opened it again to fill in the header. The checkpoint had the new sum under the old step.

**Cause.** In the first step nothing shows yet that steps begin by emptying the file, so the second `open` passed for the next step.

**Fix.** If a file that this step has made or emptied is written over only in part, that cut is skipped. A program that never empties its file, and writes the same bytes twice in each step, still makes the same calls as one of two steps.

**Test.** `a_header_or_a_numbered_backup_is_not_taken_for_the_next_step` in `crates/core/folder/src/tests/cuts.rs`, and `checkpoints::a_header_that_is_written_last_is_in_the_checkpoint`.

**Cost.** A program that overwrites its restart file in place, in several writes, gets its first checkpoint a step later.
