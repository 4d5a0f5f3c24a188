# A rank's job took a model past its export's rules

**Found by** the outside test of the clients.

**Seen** A rank broadcast a model from an export with `sites = ["a"]`, and kernels read it at three sites.

**Cause** Through the rank's mount the file has another stamp, so the client took it for a file outside the export, and uploaded it without rules.

**Fix** If the export limits where its files may go, and the rank's file has the same bytes, the job names the exported file and gets its rules.
A rank at another site [was mended later](job-of-a-rank-at-another-site-takes-a-model-past-its-exports-rules.md).

**Test** `mpi/launching.rs`, `a_job_that_a_rank_submits_has_the_files_that_the_rank_sees_and_obeys_their_export`.

**Cost** None.
