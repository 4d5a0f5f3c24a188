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

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `rank-in-place-finds-again-the-shots-that-it-has-moved-to-scratch`: Under --in-place, `find .` still finds a file that a rank has moved to $TMPDIR, so the job can count it, with exit 0.
- `rank-in-place-cannot-move-a-third-folder-of-one-name-to-scratch`: Under --in-place, a rank's third `mv` of a folder of one name to scratch fails.
- `rank-in-place-fills-the-users-disk-with-what-it-has-removed-in-scratch`: Under --in-place, every file that ranks make, move to $TMPDIR and remove there stays on your disk, also after success if scratch holds any file.
- `file-in-tmp-is-not-kept-if-a-moved-one-has-its-name-length-and-date`: Under --in-place, a file left in /tmp is not kept if a moved one has its name, length and date.
- `moved-file-is-lost-if-its-own-nodes-ranks-succeed-and-the-job-fails`: Under --in-place, a moved file is dropped once its own node's ranks have succeeded, even if the job then fails.
- `moved-file-is-lost-if-the-rank-in-place-then-moves-all-that-it-lists`: Under --in-place, moved files are lost if the rank then moves all that it lists, which includes the hidden folder that keeps them.
- `file-that-a-rank-in-place-has-not-moved-after-all-keeps-a-second-link`: Under --in-place, a file that `mv -n` or a failed rename has left in place has a second hard link, so gzip refuses it.
- `folder-that-a-rank-in-place-moves-to-scratch-and-links-back-is-lost`: Under --in-place, a folder that a rank moves to $TMPDIR and replaces with a link is lost, with exit 0.
- `folder-that-a-rank-in-place-moves-to-tmp-is-half-kept-after-a-cancel`: Under --in-place, a cancel keeps only the first few hundred of the files that ranks have moved to their own /tmp, and says nothing. (About 500 of 5,000.)
- `folder-that-a-rank-in-place-moves-to-tmp-is-half-kept-if-a-gateway-dies`: The same if the job's gateway restarts: exactly 128 of 400 files are kept, and nothing is said. Same cause.
