# A kernel closed an export to its own users

**Found by** the outside test of the operator's tools.

**Seen.** An export lay in a `writable` folder. A barred user's kernel wrote a file of rules there, and the export's own user was refused.

**Cause.** Rules in any folder above an export hold for it, and sandboxes did not guard them.

**Fix.** Those files are read-only in a sandbox. Where one is missing, the node first makes one without rules. A file's owner cannot tell who wrote it,
since operators often use the nodes' account.

**Test.** `a_kernel_in_a_writable_folder_changes_neither_an_exports_rules_nor_what_the_next_one_sees` in `testing/system/tests/operator/users.rs`.

**Cost.** A `gridspan-export.toml` appears in each writable folder above an export. A node guards only the exports that it lists.
