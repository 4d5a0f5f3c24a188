# Revoking a user lost the ranks' files

**Found by** the outside test of the known issues.

**Seen.** What a rank had written, synced and closed was on no replica after `revoke`.

**Cause.** A revocation ended the user's jobs outright, where an operator's cancel first saves an MPI job's folder.

**Fix.** Both now take the same steps. The ranks are stopped at once, and the gateways save the folder. It can be fetched if the user is invited again.

**Test.** `a_job_that_an_operator_cancels_keeps_its_files_and_says_who_did_it` in `testing/system/tests/mpi/changes.rs`.

**Cost.** The job stays in the queue until its files are saved.
