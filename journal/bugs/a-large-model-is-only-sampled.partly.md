# Of a large model only samples were compared

**Found by** the review of the tracing of reads.

**Seen** A parameter file named a model above 1 GiB, whose copies at two sites differed between the samples. The job exited 0.

**Cause** Only files that the command itself names were hashed whole at any size.

**Fix** So are those of up to 16 GiB that a script or parameter file names, where kernels may not write.
So are up to 16 GiB a node of those in a named folder, once a second chunk uses them. Of any other, the log keeps when its inode last changed, which nobody can put back, so its work is never reused after a change.
**Still open:** between sites, and within a job, only samples and the time of writing guard those others. They may be a survey of which each kernel reads a little, and every node would read it all.

**Test** `jobs/reads.rs`, `all_of_a_large_model_is_compared_if_a_parameter_file_names_it`, and `a_large_file_in_a_named_folder_cannot_change_between_its_samples_unnoticed`.

**Cost** Each node reads such a model once for each job, before its first or second output counts. A `chmod` of a large file costs the reuse, and so do local copies of it on more than eight nodes of a site.
