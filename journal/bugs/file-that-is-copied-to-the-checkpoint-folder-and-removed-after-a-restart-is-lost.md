# A file that was copied to `$GRIDSPAN_CHECKPOINT`, and removed after a restart, was lost

**Found by** an independent test of MPI jobs.

**Seen.** Without the restart it was kept. The same happened to a packed file under `--no-shared-folder`, when the job failed.

**Cause.** Restored restart files did not count as scratch. And a file that no rank had opened since the restart passed for one that had never been read.

**Fix.** They count, and after a checkpoint any file may have been read.

**Test.** `losses::a_file_whose_copy_is_a_restored_restart_file_is_kept_unless_that_is_removed_too`.

**Cost.** A restarted job can keep an original and exit with 5 wherever an undisturbed one would, and under `--no-shared-folder` also for a file that it removes unread.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `file-that-is-packed-into-the-checkpoint-folder-and-removed-after-a-restart-is-lost`: Under --no-shared-folder, a file of yours that ranks pack into $GRIDSPAN_CHECKPOINT, and remove after a restart, is gone when the job fails, is cancelled or runs out of restarts.
