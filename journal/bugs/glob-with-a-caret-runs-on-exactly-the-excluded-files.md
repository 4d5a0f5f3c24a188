# A glob with a caret ran on the excluded files

**Found by** the outside test of the clients.

**Seen** `line[^2].bin` matched line 2 alone.

**Cause** The `glob` crate takes `^` literally.

**Fix** A `^` that opens a set is read as `!`.

**Test** `a_glob_is_expanded_as_a_shell_would` in `crates/runtime/storage/tests/patterns.rs`.

**Cost** None. A host that has not been upgraded still reads it the old way.
