# A job ran on what a purge had left of its survey

**Found by** the outside test of the known limits.

**Seen** Three of ten files were purged, and the same command exited 0 with seven: with a warning from the same home, and without one from another.

**Cause** Only the user's home remembered what a glob had matched, and a loss was only a warning.

**Fix** A submission carries a summary of each glob's matches, the catalog keeps each user's latest, and the scheduler refuses a new job whose glob has lost files. The home's list, which is exact, refuses too, and names them. `--accept-lost-files` accepts the loss.
The summary is exact up to 2,048 files. Beyond that, [the client looks closer](a-large-glob-hides-a-lost-file-among-new-ones.md).
A purge before a user's first job on a glob cannot be known.

**Test** `jobs/bad_input.rs`, `a_glob_that_has_lost_files_since_the_last_job_is_refused_from_any_home`, which replaces the test of the warning; and `job/matches.rs`.

**Cost** Such a job now needs one more option. A submission grows by about ten bytes a file, up to 20 kB a glob, and a snapshot by at most 256 kB a user. An older scheduler ignores the summary.
