# A checkpoint of fewer than 50,000 files failed the job

**Found by** the review of the checkpoints' fix.

**Seen.** 26,000 files, each in a folder, failed the job. With 45,000 long paths the node was said to have died, at every start.

**Cause.** Folders counted as files. And the layout, which holds times and links, repeated every name, which took the list past the 16 MiB of a message.

**Fix.** Only files count. The layout names only links and empty folders, and has the times in the order of all names. A list that is too long all the same fails the job with that reason.

**Left.** The script's 26,000 folders are saved. Its 45,000 long paths now fit a message, but on an overloaded machine and a lightly optimised build the job did not end within 150 s, and replicas lost their majority. On optimised builds the whole script has since held in three runs of three, and is deleted.

**Test.** `only_files_count_towards_the_limit_and_each_name_is_listed_once` in `crates/core/protocol/src/gang/contents.rs`.

**Cost.** A list is encoded once more at the node, the gateway and the scheduler, to measure it. The layout, which no release has written, has a new format.
