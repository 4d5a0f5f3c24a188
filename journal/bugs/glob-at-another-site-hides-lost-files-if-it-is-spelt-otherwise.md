# A glob at another site hid its lost files if it was spelt in another way

**Found by** the review of the check for lost files.

**Seen.** A job ran on `b:link/*`, a file was deleted, and a job on `b:shots/*` was accepted.

**Cause.** The client followed a glob's links itself, which it can do only at its own site, and only for a full path.

**Fix.** The hosts that search say which folder the search began in, without links. Every spelling is also recorded under that name. Different wildcards are still different globs, and so is a relative one that matches in several exports.

**Test.** `a_glob_at_another_site_misses_its_lost_files_however_its_folder_is_spelt`.

**Cost.** One more field in two answers.
