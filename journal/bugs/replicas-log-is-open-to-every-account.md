# Every account of a replica's host could read its log

**Found by** the outside test of the operator's tools.

**Seen.** `up --folder` was given a folder that existed. Another account read users' commands and `--env` values in `replica-data/log`.

**Cause.** Only a folder that `up` made was private, and the log took its mode from the umask. So did the folders with jobs' files on a node.

**Fix.** The log is written with mode 0600, as is a new log of `up`. A replica closes its folders of results and partials to other accounts when it starts,
and a node those of jobs' files and software. The folder that the operator names keeps its mode, since others may have files in it.

**Test.** `what_the_daemons_keep_of_jobs_is_closed_to_other_accounts_and_marked_as_no_input` in `testing/system/tests/operator/users.rs`.

**Cost.** A backup must run as the replica's account or as root.
