# A last checkpoint dropped the cut of a file without a word

**Found by** an independent test of MPI jobs.

**Seen.** A file that ranks had only cut or lengthened kept its old length, beside the checkpoint's other files.

**Cause.** A change to one of the user's files was saved only if it had new bytes.

**Fix.** It is saved as an empty patch with the new length.

**Test.** `changes::a_last_checkpoint_cuts_a_file_and_adds_to_a_log_that_is_followed`.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `last-checkpoint-leaves-out-that-a-file-was-cut-short`: A job that ends with a checkpoint's files does not shorten or lengthen a file of yours that it had only truncated, and does not name it.
