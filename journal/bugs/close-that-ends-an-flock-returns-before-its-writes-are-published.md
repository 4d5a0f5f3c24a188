# A close that ended an `flock` returned before its writes were published

**Found by** a search for the cause of a test that failed now and then.

**Seen.** A rank added to an image under an `flock`, and closed the lock. After a barrier, another node took another lock and read the old image: a sum of 10 for 20, with exit 0. It made `programs_leave_the_same_files_as_on_one_machine` fail now and then.

**Cause.** What an `flock` guarded was published at Linux's release, which comes after `close` has returned.

**Fix.** The close of any descriptor through which a lock may be held publishes. Linux tells a mount nothing when a folder is closed, so the preloaded `close` and `closedir` do, by an `ioctl`. A folder's descriptor that `dup2` replaces is still published only at the release.

**Test.** `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`, whose `random_turns` crosses kinds of lock, ways of ending them, and ways of writing.

**Cost.** One `statx` for each close by a rank, which asks no file system, and one `ioctl` for each folder. Not measured.
