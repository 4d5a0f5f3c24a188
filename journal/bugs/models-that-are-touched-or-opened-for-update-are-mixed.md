# Models that were touched, opened for update or copied again were mixed

**Found by** six scripts, from reviews of the tracing of reads.

**Seen** Jobs exited 0 with outputs of two states of a model that kernels opened for update or touched, or with one that had read a model half copied. Jobs failed whose kernels touched a large model or wrote
through a hard link. A job from before an upgrade gave its old result under its id, although a table that it read had changed.

**Cause** Nodes guessed which changes were the job's own, and believed a file whose bytes were as before. A job without a record of its reads counted as unchanged.

**Fix** [One register of reads](../one-register-of-reads.md). An attempt under which a stamp has moved is repeated. A job without a register is refused under its id.
What kernels read in a `writable` folder is not judged, so nothing fails there, and such work is not reused. A model that is rewritten there in mid-job is mixed, as it is on one machine.

**Test** `jobs/reads.rs`: `an_attempt_does_not_count_if_its_file_is_written_meanwhile_even_with_the_same_bytes`, and
`what_a_kernel_reads_where_it_may_write_is_its_own_affair_and_that_work_is_not_reused`, which shows the same mix under `--local`. `operator/earlier_releases.rs` has the old job.

**Cost** A model in a `writable` folder is no longer watched: keep it in a `readable` one, or send it with `--broadcast`.

**Later** A search of the new register found three more: a site that lacked a folder, a missing file beside a Python script, and a losing version that lived on in `$GRIDSPAN_CACHE`.
The page above has their fixes. The tests are cases of `a_site_with_another_version_costs_only_time_whichever_computes_first`, and the executor's `what_a_kernel_has_cached_counts_as_read_again…`.
