# A lock file that was closed and taken again had two holders

**Found by** an independent test of MPI jobs.

**Seen.** Two nodes looped over opening a lock file, locking it, adding to a mapped image and closing. Both were inside at once, and cells held 21 to 30 for 40.

**Cause.** Linux names an `flock`'s owner after the open file's address, which the next `open` reuses. The late unlock of the closed file then ended the new lock.

**Fix.** The owner is the handle's number, which is never reused. Linux names the owners of `F_OFD_SETLK` in the same way, and no mount can tell those from processes. So an owner is forgotten and its unlock is sent in one step, which no later lock can come before.

**Test.** `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`, habit `retaking`.

**Cost.** None.
