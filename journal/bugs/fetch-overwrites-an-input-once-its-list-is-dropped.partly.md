# `fetch --output` replaced an input once the job's list of inputs was dropped

**Found by** the outside test of the core.

**Seen** A job on 300 files was done. Fifteen minutes and four jobs later, `fetch -o` with one of those files replaced it, with exit 0.

**Cause** The guard needs the list of inputs. The replicas dropped a long one like any upload that was no longer needed.

**Fix** A replica keeps the list until the job is removed, within the 4 GiB for uploads that may be needed again. It is not copied to a new disk, so the guard still lapses once the replicas' disks have been replaced. The script shows that.

**Test** `replica/tests/blob_store.rs`, `the_list_of_a_jobs_inputs_is_spared_until_the_job_is_removed`.

**Cost** About 25 bytes on each replica for each file of each job that has more than about 100.
