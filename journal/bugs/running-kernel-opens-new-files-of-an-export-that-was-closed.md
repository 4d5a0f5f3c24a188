# A running kernel opened new files of an export that was closed

**Found by** an independent test of the stated limits.

**Seen.** Bob's result had a file that was made 5 s after the export had been closed to him.

**Cause.** Only sandboxes that were made afterwards followed the rules.

**Fix.** The node stops the kernels and ranks whose sandboxes lack a cover that is now due, and they start again without the export. To unmount it in the running sandbox would have left them their open files and folders.

**Test.** `running_kernels_and_ranks_start_again_without_an_export_that_is_closed`, in `testing/system/tests/site/covers.rs`.

**Cost.** That user's running chunks on those nodes are computed again, and an MPI job spends a restart, even if they never used the export.
