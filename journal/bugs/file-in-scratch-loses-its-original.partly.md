# The user's file was destroyed while its only copy lay in a folder that goes with the job

**Found by** the outside test of the clients.

**Seen** A rank moved an input to `/tmp` around a checkpoint, or the job restarted twice, or it copied the input there and overwrote it, or it moved it to `$TMPDIR` or `/dev/shm` and failed. Each time the delivery removed the original, once with exit 0.

**Cause** Such folders were looked at only when a checkpoint was listed, and the finding was not passed on to the next checkpoint. Only removed files were spared. Folders for scratch were not looked at.

**Fix** Checkpoints pass the finding on, and rewritten files are spared too. At each checkpoint, and when a job fails or is cancelled, nodes note the sizes of all files in such folders. If one matches a file that ranks have read and removed, the originals are kept.
A file that was changed in `$TMPDIR`, or lies behind 4,096 other names there, has [a page of its own](file-that-is-changed-in-scratch-loses-its-original.partly.md).

**Test** `losses::a_file_whose_only_copy_may_be_in_scratch_is_kept` and `losses::so_is_one_that_was_there_at_a_checkpoint…`.

**Cost** A rank waits for that look at each checkpoint. `Contents` has two more fields, which earlier builds drop. A chance match of sizes gives a needless exit 5 after a restart.
