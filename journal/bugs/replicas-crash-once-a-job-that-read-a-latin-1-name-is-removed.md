# The replicas crashed once a job that had read a Latin-1 name was removed

**Found by** an independent test of the fixes to outputs.

**Seen.** A kernel read a file whose name is not UTF-8, a second job read its result, and the first was removed. Each `status` of the second then crashed the replicas.

**Cause.** [The record of what removed jobs had read](output-replaces-the-model-that-a-removed-job-has-read.md) kept that name as a path, which cannot be encoded.

**Fix.** The folder above it stands for such a name.

**Test.** `a_path_that_is_not_text_is_remembered_by_its_folder` in `crates/core/protocol/src/removed_sources.rs`.

**Cost.** `--output` may replace no older file in that folder.
