# A lock that must not wait waited, once a duplicate was closed

**Found by** an independent test of the stated limits.

**Seen.** The holder of an `flock` closed a duplicate of its descriptor. Another node's `LOCK_NB` then waited, and got the lock.

**Cause.** Linux reports every close alike, and the end of the lock only later. So any close made others wait for a second.

**Fix.** At a close the node looks whether the thread that took the lock still has the file open. If so, and its rank has opened that file only once, the lock is not ending.

The wait remains if that thread has ended, as after a shell's `flock 9`, if the rank has opened the file twice, and on a folder.

**Test.** The habit `the_same_once_duplicates_are_closed` in `testing/system/tests/folder`.

**Cost.** A close of a locked file asks the gateway for its path, and lists one process's descriptors. Not measured.
