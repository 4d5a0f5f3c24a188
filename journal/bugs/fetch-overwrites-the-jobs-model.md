# `fetch` replaced its job's model

**Found by** the outside test of the clients.

**Seen** `fetch -o` replaced the job's model, its kernel, or an input that `--chunks` had left out, and exited 0. `report -o` replaced anything.

**Cause** `fetch` looked only at the list of the chosen chunks, and `report` had no check.

**Fix** One guard, `client/src/replaced.rs`, serves `run`, `fetch`, `report` and Python. It compares devices and inodes, and the stamps that sites report, with every file of the job.
A file in a broadcast folder, or one that a glob matches, counts for `fetch` only if it is older than the job, so that a result can be fetched twice.
`debug` only ever makes a new folder. Once the replicas have dropped a long list of inputs, those inputs can no longer be checked.

**Test** `fetch_and_report_spare_every_file_of_their_job_under_any_name` in `testing/system/tests/jobs/own_files.rs`.

**Cost** If the output exists already, one `stat` for each file of the job.
