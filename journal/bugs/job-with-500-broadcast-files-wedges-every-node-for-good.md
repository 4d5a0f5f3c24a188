# A job with 500 broadcast files wedged every node

**Found by** an independent test under load.

**Seen** Nodes that may open 1,024 files ran nothing more, even once the job was removed.

**Cause** Each file took two descriptors. With none left, a node could neither fetch them nor take a call.

**Fix** A file takes none: it is opened for each block that is written or passed on. At first it took one, and a node that would be left with fewer than 128 did not take the files,
so a job with about 900 waited for ever.

**Test** `nodes_that_may_open_only_1024_files_take_a_job_with_as_many_broadcast_files`.

**Cost** One `open` for each block of a job's files. Not measured.
