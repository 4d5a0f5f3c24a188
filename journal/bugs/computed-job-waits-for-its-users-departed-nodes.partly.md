# A computed job waits for nodes that have left its user's site

**Found by** an independent check of clients' records.

**Seen.** The job was saved five minutes late, although other sites could have confirmed what was read.

**Cause.** The closing check [awaits the user's nodes](shots-own-tables-are-mixed-if-the-users-nodes-restart-at-the-end.md), since only they can show that the other sites agree on a wrong version.

**Fix.** None. The guide now states the wait.

**What is left.** Nodes that restart and nodes that have gone look the same for those minutes. A shorter wait would let more wrong versions through.

**Test.** The script in `testing/known-bugs` gives the two nodes different disks, since it showed the bug only when their free room happened to differ.

**Cost.** None.
