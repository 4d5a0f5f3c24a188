# An upgrade dropped the check of a writable model

**Found by** the review of the tracing of reads.

**Seen** With new nodes behind older gateways, `--incremental` gave the result of a model that had been replaced.

**Cause** An older gateway passes on only the list of named files, and nodes left writable ones out of that.

**Fix** They are in it if they are older than the job, as in the earlier build. The log disregards such an entry once the job's own kernels have written the file.

**Test** `upgrade/main.rs`, `upgraded_nodes_behind_older_gateways_still_check_a_model_where_kernels_may_write`.

**Cost** None.
