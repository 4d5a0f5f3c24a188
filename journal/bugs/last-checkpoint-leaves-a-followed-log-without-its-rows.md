# A last checkpoint left a followed log without its rows

**Found by** an independent test of MPI jobs.

**Seen.** The rows were put beside the log, which was said to have changed meanwhile.

**Cause.** The delivery looked for the original at its path, where the follower's copy was.

**Fix.** It takes the original from where the follower keeps it. A file that was written to and then renamed still gets its rows beside it.

**Test.** `changes::a_last_checkpoint_cuts_a_file_and_adds_to_a_log_that_is_followed`.

**Cost.** None.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `last-checkpoint-takes-its-rows-out-of-a-log-that-was-followed`: A job that ends with a checkpoint's files takes the rows that it had appended out of your log again, puts them in NAME.from-ID and says that the log 'changed meanwhile'.
