# Without namespaces, a kernel repointed a link that the site lists

**Found by** the outside test of the operator's tools.

**Seen.** `readable` named a link in a `writable` folder. A kernel pointed it at a private folder of the node's account, which the next kernel read.

**Cause.** Only mounts guarded such links, and a sandbox without namespaces has none.

**Fix.** [Such a link gives no new right](kernel-adds-a-link-beside-the-nodes-programs.partly.md), and Landlock [keeps it in place](kernel-without-namespaces-overwrites-an-export.md).

**Test.** `a_link_that_a_program_could_have_made_shows_nothing_more` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** See those two entries.
