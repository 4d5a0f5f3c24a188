# An output replaced a model that a running earlier job read

**Found by** an independent test of what kernels read.

**Seen.** Exit 0, and the model was gone.

**Cause.** Earlier jobs' records of reads were asked only at the submission, when they were empty.

**Fix.** They are asked again before the output is written.

**Test.** `an_output_spares_what_is_read_after_its_submission_and_not_what_is_only_looked_at`.

**Cost.** Two requests for each job of the chain, if the output exists.
