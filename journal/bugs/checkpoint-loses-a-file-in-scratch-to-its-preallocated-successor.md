# A checkpoint lost a file in scratch to its preallocated successor

**Found by** an independent test of the operator's tools.

**Seen.** A rank moved the survey to `$TMPDIR` and gave its successor the full length. The job lost its node, and the last checkpoint replaced the survey.

**Cause.** Only a failure or a cancel told a successor as long from the original by its date.

**Fix.** A checkpoint does too. Under `--no-shared-folder` every changed file of a copy seems replaced. So there a restart file that is as long keeps the originals only if that checkpoint becomes the result, and costs a job that goes on nothing.

**Test.** `losses::so_is_one_whose_unfinished_successor_is_as_long_in_the_last_checkpoint`.

**Cost.** A job that replaces one of the user's files by one as long from `$TMPDIR`, and restarts later, keeps the original and exits with 5.
