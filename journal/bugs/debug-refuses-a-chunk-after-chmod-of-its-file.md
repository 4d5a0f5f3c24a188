# `debug` refused a chunk after a `chmod` of its file

**Found by** the outside test of the clients.

**Seen** It said that the file was not exported, and brought nothing.

**Cause** It demanded the very stamp that the job had listed. The message had [another cause](restart-of-the-exporting-node-fails-the-job.md).

**Fix** It reads a file whose length and time of modification are as they were.

**Test** `jobs/one_chunk.rs`, `a_chunk_can_be_debugged_after_a_chmod_of_its_file`.

**Cost** A rewrite whose time was put back was not noticed by `debug`, [until later](debug-hands-over-other-bytes-than-the-job-saw.partly.md).
