# A kernel was handed a folder through a socket in an export

**Found by** the review of the security fixes.

**Seen.** A user who could log in on a node listened on a Unix socket in an export, and gave her kernel a descriptor of `/`.
Through it the kernel read the node's key and left a setuid program.

**Cause.** With namespaces only mounts guard files, and a read-only mount does not stop `connect`. Plain kernels had no filter,
and the firewall let every visible socket through.

**Fix.** Kernels on a node that lists exports get the filter, which now always passes on `connect`. A socket must be root's or the
nodes' account's. Outside exports and `--in-place` folders it may also be a system account's, or belong to the owner of the listed
folder, so MUNGE and licence servers still work.

**The second fix.** A descriptor can also arrive without `connect`, in a datagram. So the rule about sockets' owners is gone, and
[no descriptor leads out of a sandbox](../landlock-over-the-namespaces.md).

**Test.** `a_descriptor_from_outside_opens_and_changes_nothing_outside_the_view` in `crates/runtime/executor/tests/kernels.rs`.
