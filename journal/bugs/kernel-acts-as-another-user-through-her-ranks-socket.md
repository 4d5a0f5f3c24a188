# A kernel acted as another user through her rank's socket

**Found by** the outside test of security.

**Seen.** A kernel listened on the name of another user's rank socket, with another type of socket, and then fetched and removed
her saved result.

**Cause.** Linux keeps abstract sockets apart by type, and the firewall compared only names. It then made the connection itself,
and the rank's socket answered any connection from the node's own process.

**Fix.** The firewall compares the type too, and holds the listener while it connects. It gives a random name to each socket that
it connects to one of the node's, and a rank's socket answers only those that its own job's firewall has named. The socket's own
name is random, so no job can take it first.

**Test.** `a_job_reaches_neither_the_socket_nor_the_pmix_server_of_another` in `testing/system/tests/mpi/neighbours.rs`.

**Cost.** One more system call for each connection from a rank to its node.
