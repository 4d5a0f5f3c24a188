# `mpirun --id` was refused for any new file after many misses

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Once ranks have looked up 16,384 new names in a folder that the job made, `mpirun --id` is refused for any unrelated new file.

**Cause.** Misses in the job's own folders used up the bound, and a further miss counts as a listing.

**Fix.** The user's folders have a bound of their own.

**Test.** Its script now holds. The project has no test of its own yet.

**Cost.** Not measured.
