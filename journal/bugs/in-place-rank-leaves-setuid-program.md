# A rank left a setuid program

**Found by** the outside test of security.

**Seen.** A rank under `--in-place` made a setuid copy of `cat`, with which its user read the node's key.

**Cause.** Its files belong to the nodes' account, and nothing filtered their modes. `writable` folders allowed the same.

**Fix.** The seccomp filter passes on every call whose mode has the setuid or setgid bit. The node carries out a `chmod` without
them, unless it is of a folder, and refuses to create such a file. Kernels get the filter too if their site lists `writable`
folders. The node's scratch folder is closed to other accounts. This missed
[a kernel that is handed a folder from outside](kernel-is-handed-a-folder-through-a-socket-in-an-export.md).

**Test.** `a_program_leaves_no_file_that_runs_with_the_rights_of_the_nodes_account` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** Filtered programs cannot use `openat2`. At a site with `writable` folders, kernels also lose io_uring and 32-bit
programs, and the node has a thread for each sandbox.
