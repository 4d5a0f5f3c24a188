# `mpirun --id` overlooked exports, linked files, modes and the job's own folders

**Found by** an independent test of MPI jobs.

**Seen.** It gave the old answer after a file had come to or gone from an export, or had come to a folder that the job had made and looked in. So it did after `chmod +x`, or an edit of a file with two names that kept its size and date.

**Cause.** Whatever was outside the user's folders passed, since it need not be visible. Looks were recorded only in folders that the user had. The stamp of a linked file was never compared.

**Fix.** Exports are compared like the rest, and one that cannot be seen gives exit 3. Looks are recorded in all folders. A stamp is excused only if the job itself changed another name of such a file.

**Test.** `files::an_id_knows_exports_linked_files_and_the_folders_that_its_job_made`.

**Cost.** One more entry in the folder's log for each file that is made in a new folder. No rank waits for it.

**Also seen** by `id-attaches-though-a-folder-that-the-job-made-has-new-files`, which now holds. `mpirun --id` overlooks new files in a folder that the job itself made, and in which its ranks looked for them.

**Also seen** by `id-attaches-though-a-module-has-come-in-pythonpath`, which now holds. `mpirun --id` gives the old answer although a module that ranks looked for has come in a folder of your `PYTHONPATH`.
