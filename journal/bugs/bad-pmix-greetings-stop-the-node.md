# Bad PMIx greetings stopped a node

**Found by** the outside test of security.

**Seen.** After two greetings that named an unknown security module, the node ran nobody's job.

**Cause.** libpmix hung, and the node's only working thread then called it and waited.

**Fix.** The server is [a process of the job's own](kernel-aborts-another-users-job-through-pmix.md), for which the node never
blocks, and which is killed when the job ends.

**Test.** `a_job_reaches_neither_the_socket_nor_the_pmix_server_of_another` in `testing/system/tests/mpi/neighbours.rs`.

**Cost.** See that entry.
