# A rank in place that moved a file to a share in the home destroyed it

**Found by** an independent test of MPI jobs.

**Seen.** Under `--in-place --share ~/done`, a rank did `mv shot ~/done/`. The shot was on no disk afterwards.

**Cause.** Shares were linked into the ranks' own home only for a mounted folder.

**Fix.** They are linked in place too. A file that a rank in place moves to any other part of its home, or to its `/tmp`, still goes with the job: the user's file has then really been removed.

**Test.** `a_share_in_the_users_home_is_in_that_of_ranks_that_work_in_place` in `testing/system/tests/mpi/losses.rs`.

**Cost.** None.
