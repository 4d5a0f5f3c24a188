# Lost outputs were made again by an upgraded program

**Found by** an independent test of chains.

**Seen** A reader had six outputs of each version.

**Cause** The register noticed, and started the job again. But the job was by then only its lost chunks, and the old receipts still counted.

**Fix** [One function](../reopening-a-job.md) reopens a job. When it drops the register it drops the receipts too.

**Test** `kept_outputs_never_mix_two_versions_of_their_program`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** Such a repair computes every output.
