# `--collect '*'` passed over hidden folders in silence

**Found by** an earlier check, which listed it in the known issues.

**Seen.** `.zarr/a/b.png` was dropped, with no warning.

**Cause.** Every folder in the kernel's home whose name began with a dot was taken for a cache.

**Fix.** Only the well-known caches are, by the list that [ranks' homes](ranks-dot-files-vanish.md) already had. Another file that only the dot keeps from a glob is named. It fails no attempt, since it may be a library's.

**What is left.** Under `--verify` it is not named. The name is part of the output, and two sites whose libraries differ would disagree.

**Test.** `a_file_that_only_its_folders_dot_keeps_from_a_glob_is_named_last` in `crates/runtime/collect/src/tests.rs`.

**Cost.** A library's folder that is not on the list gets the warning. If the job has brought no file, it also gives exit 5, even with `--allow-empty`.
