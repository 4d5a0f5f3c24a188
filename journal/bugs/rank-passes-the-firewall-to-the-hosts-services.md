# A rank passed the firewall to the host's services

**Found by** the outside test of security.

**Seen.** A rank reached a TCP service on 127.0.0.1, an abstract stream socket and an abstract datagram socket.

**Cause.** The firewall took `::` for an IPv6 address, while Linux chooses by how the caller is bound. It ignored a Unix socket's
type. A datagram needs no `connect`, so the firewall never saw it.

**Fix.** The firewall replaces `::` and `0.0.0.0` with a loopback address, and connects to what it has judged. It compares types,
and checks that a listener is still where it was. The whole sandbox enters a Landlock domain that keeps abstract sockets outside
it out of reach. That needs Linux 6.12: before it, datagrams still pass, since a filter cannot see the address of `sendmsg`, and
UCX needs datagrams between ranks.

**Test.** `a_rank_cannot_disguise_a_socket_of_the_hosts_as_its_own` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** None.
