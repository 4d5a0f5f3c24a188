# A node left an empty `scratch/job-N-…` folder

**Found by** a soak of the lab tests, once in 77 short jobs.

**Cause** A job's folder was removed in one pass, whose error was ignored. A recalled kernel is killed without being waited for, so it, or the making of its sandbox, could add a file during that pass.
The sandbox later removed its own folder, which left the job's empty. This is by reading: the soak's case was not caught in the act. The folders of ranks and of compiled code had the same race.

**Fix** A scratch folder that is still there is tried again in the background, with pauses that double for an hour, and is then logged.
Making each sandbox hold its job's folder would also order the two, but each of the three kinds of folder would need that, and so would each file that a task makes there.

**Test** `a_folder_goes_although_a_program_made_files_in_it_while_it_was_being_removed` in `executor/src/removal.rs`. It failed 20 of 20 times without the fix, and none with it.
