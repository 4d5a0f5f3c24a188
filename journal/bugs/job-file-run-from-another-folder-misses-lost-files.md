# A glob that was spelt in another way missed its lost files

**Found by** an independent test of the known limits.

**Seen.** `monday/../shots/*` had three files and `tuesday/../shots/*` two, with exit 0.

**Cause.** A glob was remembered only under its spelling.

**Fix.** It is also remembered under its folder's real name. At another site only dots are resolved, so there a link, or a path relative to the exports, is still another glob.

**Test.** `a_glob_misses_its_lost_files_however_its_folder_is_spelt`.

**Cost.** Such a glob has two summaries in the log.
