# Kernels that listened on one port got each other's data

**Found by** the outside test of the operator's tools.

**Seen.** At a site that lists a `network`, two users' kernels each started a helper on one loopback port with `SO_REUSEPORT`. Both jobs ended well,
each with about half of the other's messages.

**Cause.** Behind the firewall all sandboxes share the host's network and one account, so Linux spread the port's connections among them.

**Fix.** The firewall asks Linux who listens on the port, and answers `listen` with `EADDRINUSE` if any such socket is not the sandbox's own.
The processes of one sandbox can still share a port.

**Limits.** A Linux without `sock_diag` for TCP, or a node that may not use it, checks nothing.

**Test.** `a_program_shares_a_port_only_within_its_sandbox` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** Four queries of Linux for each `listen` behind the firewall. There, a second kernel with the same fixed port now fails, as it does without `SO_REUSEPORT`.
