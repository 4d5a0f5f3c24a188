# A full disk emptied a file that was rewritten through `$TMPDIR`

**Found by** an independent test of MPI jobs.

**Seen.** With a shared folder, the empty file replaced the user's, with exit 0. If the rank failed, the job was not restarted.

**Cause.** At the ranks' end, the node did not ask whether its disk had been full.

**Fix.** It asks there too, and before it blames a rank.

**Test.** `losses::a_disk_that_has_room_again_at_the_end_costs_a_restart_with_a_shared_folder_too`.

**Cost.** A job restarts even if nothing of its own met the full disk.

**Also seen** by `disk-that-has-room-again-fails-the-job-in-place-of-a-restart`, which now holds. A rank that fails for a full disk fails its job, with no restart, if the disk has room again when it exits.
