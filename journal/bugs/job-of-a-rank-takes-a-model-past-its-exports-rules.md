# A rank's job took a model past its export's rules

**Found by** the outside test of the clients.

**Seen** A rank broadcast a model from an export with `sites = ["a"]`, and kernels read it at three sites.

**Cause** Through the rank's mount the file has another stamp, so the client took it for a file outside the export, and uploaded it without rules.

**Fix** If the export limits where its files may go, and the rank's file has the same bytes, the job names the exported file and gets its rules.
Only the rank's own site is asked, so a rank at another site that the rules allow still uploads the file.

**Test** `mpi/launching.rs`, `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export`.

**Cost** None.
