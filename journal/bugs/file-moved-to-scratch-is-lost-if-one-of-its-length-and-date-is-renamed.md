# A file that was moved to scratch was lost if its twin was renamed

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `--no-shared-folder`, a file that a rank moves to scratch is gone, with exit 0, if it renames another of the same length and date, as shots from one archive have.

**Cause.** One renamed file stood for every original of its length and date.

**Fix.** Each stands for one.

**Test.** Its script now holds. The project has no test of its own yet.

**Cost.** Not measured.
