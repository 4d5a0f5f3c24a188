# A failed save of an export's rules opened it to all

**Found by** an independent test of the guards.

**Seen.** A save failed after it had emptied the file. A user whom the old and the new rules both barred got the whole survey.

**Cause.** An empty text parses as all the defaults. Every ordinary save had the same gap for an instant, as had an editor that moves the file aside.

**Fix.** A file that is blank, or that ends within a comment before any rule, allows nothing. A reader that finds a file newly broken or gone looks again for a second, so that an ordinary save neither opens the export nor fails a job. The file that nodes make is synced.

**Test.** `a_save_that_fails_at_any_byte_lets_no_stranger_in` and `a_reader_sees_no_gap_while_rules_are_saved`, in `crates/runtime/storage/src/exports.rs`.

**Cost.** An empty file, which 0.5 allowed, needs a line of comment. A file that is removed, or cut exactly at the end of a line, looks the same as its owner's edit, and is obeyed. To remember the last rules would not tell the two apart, and hosts would disagree.
