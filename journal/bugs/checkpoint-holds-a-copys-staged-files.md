# A checkpoint held a copy's staged files

**Found by** the review of the delivery's fix.

**Seen.** With `--no-shared-folder --checkpoint-on`, rank 0 took a checkpoint while an ended rank's copy was being returned. After a restart the user got files named `_.gridspan-job-+rank-1-…`, and exit 5.

**Cause.** A copy's files are staged in the job's folder, which checkpoints save. Only the dead launcher knew those names.

**Fix.** Rank 0's checkpoint waits until no files are staged. One that has a staged file all the same is skipped. Leaving those files out would not do, since they may be all that is left of the files that they replace.

**Test.** `a_checkpoint_holds_all_of_an_ended_ranks_changes_or_none` in `testing/system/tests/mpi/unshared.rs`.

**Cost.** With these two options, each checkpoint lists the top folder once, and may hold rank 0 for up to a minute or be skipped while another rank's copy is returned.
