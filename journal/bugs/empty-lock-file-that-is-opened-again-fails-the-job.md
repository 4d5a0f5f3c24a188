# An empty lock file that was opened again failed the job

**Found by** an independent test of an earlier fix.

**Seen.** A rank took `flock .lock`, and the user's script took it with `9>.lock` meanwhile. The job failed at its end.

**Cause.** An empty file that ranks open is an input, and inputs were compared by their stamps.

**Fix.** Of an empty input the site is only asked whether it is still empty.

**Test.** `files::an_empty_lock_file_may_be_emptied_again_while_the_job_runs`.

**Cost.** None.
