# A job with scratch exited with 5 if it left an old log empty

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `--no-shared-folder`, a sound job with a byte in scratch exits with 5 if it leaves empty a file that had bytes, such as the last run's `2>errors`.

**Cause.** An empty file never counted as a successor.

**Fix.** It does, unless scratch has a file of the original's size.

**Test.** Its script now holds. The project has no test of its own yet.

**Cost.** Not measured.
