# A forged digest gave another user's result

**Found by** the outside test of security.

**Seen.** A user put the digest of another's result into her job's description, and her kernel was given that result.

**Cause.** Nothing tied an uploaded file to the user who named it.

**Fix.** A gateway remembers whose bytes it has received. Of any other file in a job it asks the scheduler, which objects if that
belongs only to other users' jobs, and then asks its site's other gateways before it refuses. A file that no job names is let
through, so that a gateway's restart does not fail the submissions that are under way.

**Test.** `a_job_may_name_another_users_file_only_if_its_own_user_has_sent_the_bytes` in `testing/system/tests/operator/users.rs`.

**Cost.** Two new messages, `Request::MayName` and `Call::SentBy`. A job with `--broadcast job:ID`, or one that is resumed, takes
one more round trip to submit. If a gateway dies between an upload and its submission, and another user's job has the same file,
the job is refused and must be submitted again.
