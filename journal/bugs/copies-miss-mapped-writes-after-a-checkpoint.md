# Copies missed mapped writes after a checkpoint

**Found by** the outside test of the shared folder.

**Seen.** With `--no-shared-folder`, a file that was written through a mapping came back as of the first checkpoint.

**Cause.** A store to a page that is dirty already does not change the file's stamp, which was all that was compared.

**Fix.** A file that may be open for writing when it is returned is returned again the next time.

**Test.** `stores_through_a_mapping_come_back_also_after_a_checkpoint` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** Such a file is saved anew at each checkpoint, even if it has not changed. Where a node's scratch grants no leases, that holds for every file that the rank has written.
