# A job with 500 broadcast files wedged every node

**Found by** an independent test under load.

**Seen** Nodes that may open 1,024 files ran nothing more, even once the job was removed.

**Cause** Each file took two descriptors. With none left, a node could neither fetch them nor take a call.

**Fix** A file takes one, and is opened for each write. A node that would be left with fewer than 128 does not take the files, and that job waits for other nodes.

**Test** `nodes_that_may_open_only_1024_files_take_600_broadcast_files_and_outlive_a_job_with_too_many`.

**Cost** One `open` for each block of a job's files. Not measured.
