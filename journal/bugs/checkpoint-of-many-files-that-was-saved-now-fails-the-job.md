# A checkpoint of fewer than 50,000 files failed the job

**Found by** the review of the checkpoints' fix.

**Seen.** 26,000 files, each in a folder, failed the job. With 45,000 long paths the node was said to have died, at every start.

**Cause.** Folders counted as files. And the layout, which holds times and links, repeated every name, which took the list past the 16 MiB of a message.

**Fix.** Only files count. The layout names only links and empty folders, and has the times in the order of all names. A list that is too long all the same fails the job with that reason.

The first script went on reporting the bug now and then, since it gave the job 60 s and the checkpoint 10 s. One that waits for the checkpoint and then kills the node had all 26,000 and all 45,000 files restored. They were saved after 10 s and 30 s, in one run on a busy machine.

**Test.** `only_files_count_towards_the_limit_and_each_name_is_listed_once` in `crates/core/protocol/src/gang/contents.rs`.

**Cost.** A list is encoded once more at the node, the gateway and the scheduler, to measure it. The layout, which no release has written, has a new format.
