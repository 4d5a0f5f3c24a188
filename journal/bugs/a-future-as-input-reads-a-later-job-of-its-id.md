# A future as an input read a later job of its id

**Found by** an independent test of chains.

**Seen.** Its `result()` was 1, and kernels got 2.

**Cause.** It stood only for `job:ID`, or for the path of a local output.

**Fix.** The future first asks its own client, which knows the job that it means. A local one checks that its output is the file that it wrote.

**Test.** `test_a_future_never_stands_for_a_later_job`.

**Cost.** A request for each future that is passed on.
