# A rank's job read its input as it was before the MPI job

**Found by** the outside test of the clients.

**Seen** A rank rewrote one file, added another, and submitted a job on both. The job ran on the old file alone, with exit 0.

**Cause** Input is listed and read on the site's disks, which get the ranks' changes only at the end. Nothing compared it with what the rank sees.

**Fix** Inside a rank the client matches each `--input` on both sides, and refuses a file that is new, gone or different.
The mount tells it, through an `ioctl`, the stamp of a file that the job has not changed, so such a file is not read. Any other is hashed on both sides.

**Test** `mpi/launching.rs`, `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export`.

**Cost** A rank's submit lists its input twice and opens each file. A rank at a site that has its own copy of the user's export, at the same path, hashes both copies.
