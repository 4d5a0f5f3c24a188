# A gateway's restart refused a job whose file another user had too

**Found by** the review of the fixes for saved results.

**Seen.** A gateway restarted while a job's model was being sent. The job was refused "for want of a majority", because a small file that had been sent before was also in another user's job.

**Cause.** A gateway remembers only in memory [who has sent which file](forged-digest-gives-another-users-result.md), and the client repeated the submission without the upload.

**Fix.** On that answer the client prepares the job once more, and so sends its files again. That holds for `run`, `submit`, `resume`, `mpirun` and the libraries. A second such refusal is reported in its own words. If an earlier attempt may have been committed, the outcome is still reported as unknown.

**Test.** `a_file_that_another_user_has_too_is_sent_again_if_the_gateway_has_restarted` in `testing/system/tests/operator/users.rs`.

**Cost.** In that case all of the job's files are sent twice.
