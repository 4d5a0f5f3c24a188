# A rank found Gridspan's own list among the files that it had moved

**Found by** an independent test of the fixes.

**Seen.** Under `--in-place`, after `mv shots/* $TMPDIR`, a listing counted `.gridspan-moves` as a shot, with exit 0.

**Cause.** The list of moved files lay in `$TMPDIR`.

**Fix.** It lies beside that folder.

**Test.** No test of the project. The script showed it before the fix, and held after it.

**Cost.** None.
