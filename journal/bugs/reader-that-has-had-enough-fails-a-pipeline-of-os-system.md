# `sort | head` failed where `SIGPIPE` is ignored

**Found by** an independent test of what kernels read.

**Seen.** Under Python's `os.system`, `sort` exited with 2 once `head` had had enough, and the attempt failed.

**Cause.** The pipe was asked for readers as the writer exited, and by then it had closed its output.

**Fix.** It is also asked as the writer complains, and a complaint of a broken pipe counts once the output is closed.

**Test.** `a_status_that_is_an_answer_or_that_the_script_has_seen_is_no_failure` in `jobs/pipelines.rs`.

**Cost.** None.
