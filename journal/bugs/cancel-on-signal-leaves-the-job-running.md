# `--cancel-on-signal` left the job running

**Found by** the outside test of the core.

**Seen.** The signal came while the submission was on its way into the log. `run` found no job to cancel and exited, and the job then ran.

**Cause.** The signal's handler took it that dropping a submission undoes it.

**Fix.** A submission that may have reached the log is followed up until it is answered, and its job is then cancelled. If no answer comes, the client looks for a job with its own `SubmissionId`, and if it finds none says that the job may yet start. That is all that it can do without a majority.

**Test.** `a_submission_that_is_on_its_way_is_followed_up_and_cancelled`, in `crates/api/client/tests/scripted/identities.rs`.

**Cost.** The command may take as long as its submission to end. A second signal ends it at once.
