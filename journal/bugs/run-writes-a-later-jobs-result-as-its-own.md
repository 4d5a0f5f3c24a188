# `run` wrote a later job's result as its own

**Found by** the outside test of the core.

**Seen.** While `run --id night` was cut off, its job was cancelled and removed, and another was submitted as `night`. The first `run` then exited 0 with the other job's result. With `--cancel-on-signal` it cancelled the other job.

**Cause.** The client asked about its job by name, again after each broken connection, and never compared the answer with the job that it had submitted.

**Fix.** A `Client` remembers which job each id means: the one that it submitted or resumed, or else the first that it heard of. Waiting and cancelling demand that job's number. Other calls also accept a resumption of it, which has the same random `SubmissionId`. This covers the command line, `mpirun`, Python's futures and each call of the C library. A download names the result that it expects, and the gateway refuses another. After the list of an MPI job's changes or output, or a preview, has come, the client checks that the id still means its job. Separate commands, and separate calls in C, still look the id up afresh, as their user expects.

**Test.** `a_later_job_of_the_same_id_is_not_awaited_cancelled_or_removed`, in `crates/api/client/tests/scripted/identities.rs`.

**Cost.** One more request to the scheduler for a preview, and for each fetch of an MPI job's changes or saved output. `JobSpec` and `Download` each have a new field, which older builds ignore. A `run` or `wait` that misses both the end of its job and its resumption now exits 1, as it does when it sees that end.
