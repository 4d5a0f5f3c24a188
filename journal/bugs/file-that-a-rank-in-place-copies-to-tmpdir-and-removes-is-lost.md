# A file that a rank in place copied to `$TMPDIR` and removed was lost

**Found by** an independent test of the stated limits.

**Seen.** `cp survey $TMPDIR; rm survey; exit 3` left no copy of the survey.

**Cause.** Only files that a `rename` had named were brought back.

**Fix.** [All scratch is kept](../scratch-of-ranks-in-place.md), unless the job ends well with the user's files in their places.

**Test.** `scratch_of_ranks_in_place_is_kept_however_the_users_files_got_there` in `testing/system/tests/mpi/losses.rs`.

**Cost.** A job that fails or is cancelled copies all its scratch.

The same change ended these, whose scripts are deleted:

- `file-that-a-rank-in-place-moves-to-tmpdir-and-unpacks-there-is-lost`
- `folder-that-python-moves-to-a-new-folder-in-tmpdir-is-lost-in-place`
- `rank-in-place-cannot-move-a-second-file-to-tmpdir-under-a-read-only-umask`
- `sound-job-in-place-leaves-its-scratch-in-your-folder-if-it-has-moved-a-folder-beside-it`
