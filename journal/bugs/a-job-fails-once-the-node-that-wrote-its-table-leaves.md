# A job failed once the node that wrote its table had left

**Found by** the review of the tracing of reads.

**Seen** One kernel made a table that others use. Its node died, and the job failed because the table had changed.

**Cause** Only that node knew that the job itself had written the file.

**Fix** Nodes tell their site's gateways what their kernels write, as it happens, and gateways answer for them. The job still fails if the node dies before it has told them, or if all of them are lost too.

**Test** `jobs/reads.rs`, `a_file_is_still_the_jobs_own_once_the_node_that_wrote_it_has_left`.

**Cost** A new call, which older gateways refuse without harm. A node makes it less and less often, down to once in ten seconds, and a gateway keeps up to 100,000 marks for an open job.
