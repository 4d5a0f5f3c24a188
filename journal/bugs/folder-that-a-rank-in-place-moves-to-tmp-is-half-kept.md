# A folder that a rank in place moved to `/tmp` was only half kept

**Found by** an independent test of an earlier fix.

**Seen.** After a cancel about 500 of 5,000 moved files were left, and after a gateway's death 128. What was moved to `$TMPDIR` was always lost, and so was all on a node that died.

**Cause.** The node copied such files back only when the ranks had ended, while their folders were being removed.

**Fix.** The original no longer goes. Programs try `rename` before they copy and remove, so the ranks' library then links the file or the tree into `.left-by-job-…` in the user's folder, and fails the move if it cannot.
When the ranks have ended, the node gives that folder a plain name. It removes it if they succeeded and have emptied their scratch folders or put a file in each one's place, which is the shared folder's rule.

The copying remains for other files. The node now kills the ranks first, and keeps their folders until it has finished.
An earlier attempt held only the sandbox, and failed 5 runs of 12: the sandbox's folder lies in the rank launcher's, which was removed all the same.

To put a symbolic link in scratch and leave the file where it was would save the copy, but a later move back would move the link.
A static program's move is not seen, nor is `cp` followed by `rm`. Their files in `/tmp` or a home are still copied back if the node lives, and those in `$TMPDIR` are not.

**Test.** `losses::a_folder_that_ranks_in_place_have_put_in_scratch_outlasts_a_cancel_or_the_node`, and `what_ranks_in_place_move_to_their_own_tmp_or_home_is_put_in_the_working_folder`.

**Cost.** A link for each moved file and a sync for each folder, or a copy where no link is allowed. A move frees no room in the user's folder until the job ends. Not measured.
