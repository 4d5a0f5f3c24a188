# `fetch --output` replaced an input that had been moved

**Found by** the second outside test of the clients.

**Seen.** The output took the place of one of the job's inputs, which had got another name since the job ran.

**Cause.** The check compared the file's whole stamp, which a move changes.

**Fix.** It compares the half that has only the inode and the time of writing, and the length.

**Test.** `fetch_and_report_spare_every_file_of_their_job_under_any_name` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** None.
