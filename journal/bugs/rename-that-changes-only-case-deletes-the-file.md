# A rename that changed only case deleted the file

**Found by** the review of the delivery's fix.

**Seen.** On a file system that ignores case, a job that ran `mv poscar POSCAR` ended with 0, and the file was gone under both names.

**Cause.** A delivery gave new names before it removed old ones. It found the file at its new name already, and then removed that entry by its old name.

**Fix.** A removal comes first if its name leads to the same file as a written one, or to none. That covers folders, and a fetch into a folder that lacks the file. And the last name of a file that the job has moved is never dropped: if another of the job's files takes its entry, it is kept and named.

**Test.** `a_file_or_folder_that_is_moved_to_another_spelling_of_its_name_stays`, `a_fetch_does_not_remove_its_own_file_under_another_spelling` and `a_moved_file_is_kept_if_another_of_the_jobs_files_takes_its_entry` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** None.
