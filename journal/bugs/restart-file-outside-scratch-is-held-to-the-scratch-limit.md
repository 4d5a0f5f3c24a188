# The user's restart file was held to the limit of scratch space

**Found by** the review of the checkpoints' fix.

**Seen.** Under `--checkpoint-on`, a change to a file of 30 MB in the job's folder failed the job on a node that limits scratch space to 20 MiB.

**Cause.** The limit on copies of `$GRIDSPAN_CHECKPOINT` was applied to the single file of `--checkpoint-on` too.

**Fix.** That file has no limit if it is in the job's folder or a shared one. Elsewhere its copy may be as large as the limit, or as the room that the file itself takes.

**Test.** The last case of `a_checkpoint_copies_a_file_once_and_no_more_than_the_scratch_limit` in `testing/system/tests/site/neighbours.rs`.

**Cost.** Such a file's copies take the node's disk beyond the limit, as they did at 6ee5efc3.
