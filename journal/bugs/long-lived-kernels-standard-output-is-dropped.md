# A long-lived kernel's standard output was dropped

**Found by** an independent test of the clients.

**Seen** A script ran a filter on each chunk, which wrote to standard output. Under `--long-lived` the job exited with 0 and an empty result.

**Cause** That stream goes to the log, and an empty output of a long-lived kernel counted as meant.

**Fix** The attempt fails and says why, if the kernel writes there before it has ever written an output, or writes what is not text. To make the stream part of the result would have put the messages of working kernels into theirs.

**Test** `a_result_on_standard_output_fails_the_attempt_and_a_message_does_not`.

**Cost** One more pipe for each kernel. One that prints there and has only had empty outputs needs `--allow-empty`.
