# A local job mixed input that changed and changed back

**Found by** an independent test of the known limits.

**Seen.** A survey in memory was changed through a mapping and restored. The result had both states, with exit 0.

**Cause.** The file was hashed before and after the job, but the bytes that kernels got were not.

**Fix.** Each chunk and each tile is hashed as it is read. At the end those digests are held against every file whose stamp cannot vouch for it. Such a broadcast file is copied for the kernels, up to 256 MiB. A larger one, or one that would take over half of the room in `$TMPDIR`, is still only hashed before and after.

**Test.** `no_change_is_mixed_in_though_it_is_undone_and_a_chmod_fails_nothing`.

**Cost.** Every chunk is hashed, and an input that stamps cannot watch is read once more.
