# Anybody on a node could join a job's PMIx server

**Found by** reading.

**Seen.** The server lets in whoever gives the job's namespace, which was made of its number and its incarnation.

**Cause.** libpmix believes what a caller over TCP says of its account.

**Fix.** The namespace ends in the random number that the client drew for the submission.

**Test.** `a_jobs_number_is_not_enough_to_be_let_in_by_its_pmix_server`, in `testing/system/tests/mpi/neighbours.rs`.

**Cost.** None. Somebody who is logged in can still stall the server with a bad greeting.
