# A folder that a rank in place moved to `/tmp` was only half kept

**Found by** an independent test of an earlier fix.

**Seen.** After a cancel about 500 of 5,000 moved files were left, and after a gateway's death 128. What was moved to `$TMPDIR` was always lost, and so was all on a node that died.

**Cause.** The node copied such files back only when the ranks had ended, while their folders were being removed.

**Fix.** The node kills the ranks first, and keeps their folders until it has copied all.
An earlier attempt held only the sandbox, and failed 5 runs of 12: the sandbox's folder lies in the rank launcher's, which was removed all the same.
Programs try `rename` before they copy and remove, so the ranks' library lists what they move to `$TMPDIR`, and the node copies that back too.

To outlast a node's death, the library at first linked each original into a hidden folder of the user's. An independent test broke that within minutes: `find` met the moved files again, which gave a wrong answer, a move freed no room, and a move that failed left a second link. A link must lie on the ranks' own mount, so it cannot be hidden from them, and this was taken out.

So a file is still lost if its node dies, or if it is in `/dev/shm`. In `$TMPDIR` it is if a static program has moved it, if it came by `cp` and `rm`, or if it has been given an unrelated name there.

**Test.** `losses::a_folder_that_ranks_in_place_have_put_in_scratch_outlasts_a_cancel`, and `what_ranks_in_place_move_to_their_own_tmp_or_home_is_put_in_the_working_folder`.

**Cost.** What is left of moved files is copied once, even if ranks had made them. Not measured.
