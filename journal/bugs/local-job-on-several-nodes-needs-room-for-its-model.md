# `--local --nodes` needed room for a copy of the model

**Found by** the review of the clients' fixes.

**Seen** The job failed if the model was larger than the room in `$TMPDIR`.

**Cause** Ranks had no mount namespaces, so they were given copies.

**Fix** [Ranks are shielded](local-kernels-on-several-nodes-share-tmp.md), and read the original. Only a machine without namespaces still makes copies.

**Test** `a_local_job_on_several_nodes_makes_no_copy_of_its_model` in `testing/system/tests/jobs/own_files.rs`.

**Cost** See that entry.
