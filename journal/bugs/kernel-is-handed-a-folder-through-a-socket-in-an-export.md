# A kernel was handed a folder through a socket in an export

**Found by** the review of the security fixes.

**Seen.** A user who could log in on a node listened on a Unix socket in an export, and gave her kernel a descriptor of `/`.
Through it the kernel read the node's key and left a setuid program.

**Cause.** With namespaces only mounts guard files, and a read-only mount does not stop `connect`. Plain kernels had no filter,
and the firewall let every visible socket through.

**Fix.** Kernels on a node that lists exports get the filter, which now always passes on `connect`. A socket must be root's or the
nodes' account's. Outside exports and `--in-place` folders it may also be a system account's, or belong to the owner of the listed
folder, so MUNGE and licence servers still work.

**Not fixed.** A descriptor can arrive without `connect`: the job sends one end of a socket pair in a datagram, or the user calls
a socket on which the job listens. Such a user can still read the node's key. A filter cannot see a datagram's address. Landlock
on top of the namespaces would guard the key's contents, but it forbids mounts, and so containers inside a sandbox. The limits in
`docs/design/security.md` say so. Two newer means were tried too. Landlock's right to reach a socket by its path stops the datagram, but it
also forbids all mounts. `SO_PASSRIGHTS` cannot tell the job's own descriptors, which MPI and Python's `multiprocessing` pass, from a user's.

**Test.** `a_program_connects_to_the_sites_services_and_to_no_socket_of_a_users` in `crates/runtime/executor/tests/kernels.rs`. It
needs root.

**Cost.** On a node that lists exports, kernels lose io_uring, `openat2` and 32-bit programs, each `connect` goes through the
node, and the node has a thread for each sandbox. A service under a person's account needs its own folder listed in `readable`.
