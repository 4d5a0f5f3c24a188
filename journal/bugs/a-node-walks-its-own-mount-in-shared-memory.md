# A node walks its own mount in shared memory

**Seen.** A lab in `/dev/shm` was taken down just after an MPI job. Fourteen nodes each kept a thread that no signal ended, in `getdents64` on their own FUSE mount.
In such a folder `mpirun -n 1 sh -c 'cat survey; rm survey'` had not ended after 60 s.

**Cause.** A node looks through the ranks' `/dev/shm` for copies of the user's files, by way of the sandbox's root. A user's folder that lies in `/dev/shm` is mounted there, so the walk entered the mount that the node itself serves.
It also took the user's files for scratch.

**Fix.** The walks of scratch enter no mount, and ask none anything. `walkdir` cannot do that: `same_file_system` asks for the mount's attributes, and a filter is called once the folder has been opened.

**Test.** `a_folder_of_the_users_in_shared_memory_is_not_taken_for_the_ranks_scratch`.
