# `--local` mixed two versions of a kept job

**Found by** an independent test of chains.

**Seen** It read new outputs beside a copy of the old ones.

**Cause** It ignored the lineage.

**Fix** It makes the check that the scheduler makes.

**Test** `a_client_has_lost_outputs_computed_again_and_mixes_no_versions`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** None.
