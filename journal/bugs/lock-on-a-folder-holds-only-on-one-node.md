# A lock on a folder held only on one node

**Found by** the outside test of the shared folder.

**Seen.** Two ranks held `flock results` at once, and one's addition to a counter was lost.

**Cause.** Linux tells a FUSE mount of locks on files, but keeps those on folders to itself.

**Fix.** The preloaded library's `flock` also tells the mount, with an `ioctl` on the folder. The lock ends with the folder's last
descriptor, and a signal ends the wait as it would Linux's. A program that lacks the library, as a static one does, still locks
only its node: the mount cannot even see the call. A seccomp filter could, but the sandbox's one answering thread may neither wait
nor use the mount.

**Test.** The habit `locking_folders` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** A lock on a folder takes a round trip to the job's sequencer. A signal waits up to a second meanwhile, and so does a
refusal under `LOCK_NB`, as for a file.

**Since then** a program that lacks the library is refused. That thread can still see, without asking the mount, that a descriptor is one of its folders. The library marks its own calls,
so only others come to it. The call fails, and so does the job, since a program may pass over the error. Making the lock hold would need a thread that waits on its own process's mount,
which cannot be killed. The test is `a_lock_on_a_folder_that_other_nodes_would_not_see_fails_the_job` in `mpi/launching.rs`.
