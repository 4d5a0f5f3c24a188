# A cancel dropped all ranks' files if one site was away

**Found by** an independent test of the stated limits.

**Seen.** One of two sites was paused for longer than `--outage-limit` when the job was cancelled. Neither site's file came back.

**Cause.** The job's files were saved from all sites or from none.

**Fix.** Once the sites in reach have stopped their ranks, they save their files without the rest. Whatever of the user's that would replace or remove is kept, and the job says whose files are missing.

That left three losses: the absent site's files, all files if that site had rank 0, and all that was written since a checkpoint. [Each site can now save its own files, at any time](../leftovers-of-a-cancel.md).

**Test.** `a_cancel_saves_the_files_of_the_sites_in_reach_if_another_stays_away`, `a_cancel_drops_no_file_if_the_site_of_rank_0_stays_away` and `a_cancel_keeps_what_was_written_since_the_checkpoint_apart_from_it`, in `testing/system/tests/mpi/changes.rs`.

**Cost.** Such a cancel takes as long as the saving does.
