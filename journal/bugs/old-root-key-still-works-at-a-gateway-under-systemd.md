# The old root key still worked at a gateway under systemd

**Found by** the outside test of the operator's tools.

**Seen** `up --new-root --no-start` exited 0, but the running gateway kept the old root and wrote it back. So did a gateway that was restored from a backup.

**Cause** Only the command changed a gateway's root, on disk.

**Fix** A gateway follows the choice of root in its own record, wherever it finds that: from the command, in its home, or from another gateway. A change of root ends the connections that only the old one vouched for.
On a host with other roles, `up --no-start` no longer starts a second gateway beside the running one.

**Test** `operator/keys.rs`, `a_gateway_keeps_to_the_new_root_under_systemd_and_after_a_restore`.

**Cost** None. A restored gateway still believes the old root until it hears from another.
