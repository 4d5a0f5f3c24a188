# Refused relocations stalled the job for ever

**Found by** the review of the security fixes.

**Seen.** A job whose software every node refused stayed stalled. The nodes unpacked it every two seconds, and each time evicted
all users' unused software.

**Cause.** The refusal was an error like any other, and was taken for the node's own trouble.

**Fix.** A refusal has a type of its own. The node counts as prepared, and the chunks fail with the reason. Unused software is
evicted only if the disk is full. A binary that has no room for one node's longer path remains that node's trouble, since another
node's path may fit.

**Test.** `software_that_nodes_refuse_fails_its_job_and_evicts_nobody_elses` in `testing/system/tests/jobs/software.rs`.

**Cost.** None.
