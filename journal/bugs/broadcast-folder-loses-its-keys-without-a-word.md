# A broadcast folder lost its keys without a word

**Found by** the review of the security fixes.

**Seen.** A job ran without its broadcast folder's `.aws` and `.netrc`, and nothing said so.

**Cause.** Packing left keys out, and told nobody.

**Fix.** The submission returns a warning with their names, which `gridspan run` and Python show. `--local` and `--software` still
leave them out silently.

**Test.** `a_user_is_told_which_keys_a_broadcast_folder_is_sent_without` in `testing/system/tests/jobs/software.rs`.

**Cost.** None.
