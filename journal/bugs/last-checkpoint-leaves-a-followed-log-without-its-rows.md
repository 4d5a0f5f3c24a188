# A last checkpoint left a followed log without its rows

**Found by** an independent test of MPI jobs.

**Seen.** The rows were put beside the log, which was said to have changed meanwhile.

**Cause.** The delivery looked for the original at its path, where the follower's copy was.

**Fix.** It takes the original from where the follower keeps it. A file that was written to and then renamed still gets its rows beside it.

**Test.** `changes::a_last_checkpoint_cuts_a_file_and_adds_to_a_log_that_is_followed`.

**Cost.** None.
