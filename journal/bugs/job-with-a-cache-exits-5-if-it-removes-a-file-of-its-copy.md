# A job with a cache exited with 5 if it removed a file of its copy

**Found by** an independent test of an earlier fix.

**Seen.** Under `--no-shared-folder`, a job removed an old log, and a library left two bytes in `~/.cache`. The log was kept as a conflict.

**Cause.** No node saw a file leave a copy, so any file in scratch could be that one, moved and changed.

**Fix.** A node asks inotify which comes first for each of the user's files in a copy: that it is opened, or that its last name goes. One that every rank has destroyed unopened was not moved. At first the word of the ranks that removed it was enough, and a file that another rank had packed into scratch was lost. One that was read and then removed still may have been, and is kept.

**Test.** `losses::a_cache_is_not_taken_for_a_file_that_a_rank_has_removed_from_its_copy_unread`.

**Cost.** Up to 1,024 watches for each such job on a node. Of further files nothing is known.
