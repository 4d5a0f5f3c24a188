# A cancel dropped all ranks' files if one site was away

**Found by** an independent test of the stated limits.

**Seen.** One of two sites was paused for longer than `--outage-limit` when the job was cancelled. Neither site's file came back.

**Cause.** The job's files were saved from all sites or from none.

**Fix.** Once the sites in reach have stopped their ranks, they save their files without the rest. Whatever of the user's that would replace or remove is kept, and the job says whose files are missing.

Three things are left.

- The files of the site that is away. A site that returns a second later and one that never does look the same until then, so any limit drops the files of the first or waits for ever for the second. `--outage-limit` is that limit, and may be a day. A longer one for cancels alone does not work: a site that is cut off cannot know of the cancel, and must free its nodes for the restart that any other job would get.
- All files, if the site of rank 0 is the one. It has the folder's log, and the others cannot know that they have heard all of it.
- What was written since a checkpoint, if there is one. A program can go on from that, and cannot from restart files of which some sites' parts are missing.

**Test.** `changes::a_cancel_saves_the_files_of_the_sites_in_reach_if_another_stays_away`.

**Cost.** Such a cancel takes as long as the saving does.
