# A job whose kernel compiles could not be resumed, attached to or reused

**Found by** an independent test of what kernels read.

**Seen.** After any run of `cc`, `/lib` was said to have changed. So was a listed folder of software that is a link.

**Cause.** Asked what it has now, a node judged a link by the folder that it lies in, which a sandbox may hide. The trace had judged the link itself.

**Fix.** Both go by the link.

**Test.** `work_is_reused_if_its_kernel_has_followed_a_link_in_a_folder_that_is_hidden` in `jobs/reads.rs`.

**Cost.** None.
