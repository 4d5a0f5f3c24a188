# A kernel aborted another user's job through PMIx

**Found by** the outside test of security.

**Seen.** A kernel gave the name of another user's job to the node's PMIx server, and called `PMIx_Abort`. Her job failed.

**Cause.** One server in the node's own process served all jobs, and libpmix believes the name that a caller gives.

**Fix.** Each job has a server of its own, in a fork of the node, and only that job's firewall is opened to it, for as long as it
lives. Checking the caller's greeting would not have been enough: a caller can also join the fences of any namespace in its
server, and send it events.

**Test.** `a_job_reaches_neither_the_socket_nor_the_pmix_server_of_another` in `testing/system/tests/mpi/neighbours.rs`.

**Cost.** One more process on each node for each job or `--nodes` chunk that may use Open MPI, and the time to start it.
