# A node hashed hidden files for a user

**Found by** the outside test of security.

**Seen.** Through links and `..`, a user had the node hash its own key, and read the digest in `status`.

**Cause.** The view took `..` after a hidden link by its name. The node then opened the user's path, and not the one that the view
had found.

**Fix.** The view refuses `..` out of what it hides. The node reads a kernel's files only through the view, which checks where the
open handle leads, and opens only regular files.

**Test.** `the_owner_reads_for_a_program_nothing_that_the_program_could_not` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** None.
