# A cropped job never had lost outputs made again

**Found by** an independent test of chains.

**Seen** Exit code 3 at every try, also with `--costs` and `--local`.

**Cause** Only a job that had been accepted could ask for a repair.

**Fix** The client's gateway asks for one after 15 s, and the client waits for it.

**Test** `a_client_has_lost_outputs_computed_again_and_mixes_no_versions`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** None.
