# An empty lock file that was opened again failed the job

**Found by** an independent test of MPI jobs.

**Seen.** Its date had moved, and the job failed at its end.

**Cause.** Empty files had come to be recorded for `--id`, and so were checked as inputs too.

**Fix.** That check leaves them out, since all ranks have found them empty.

**Test.** `losses::an_empty_lock_file_may_be_opened_again_while_the_job_runs`.

**Cost.** None.
