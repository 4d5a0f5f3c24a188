# `fetch` overwrote an input once the job's list of inputs was gone

**Found by** a review of what the replicas keep.

**Seen.** After the replicas' disks had been replaced one at a time, `fetch --output` of a done job replaced one of its 300 inputs, with exit 0.

**Cause.** A done job's list is kept only while there is room, and is not copied to a new disk. Without it, the check passed.

**Fix.** Without the list, no file that has any bytes is replaced. The result can still be fetched to a new name.
Keeping every list as safely as a result would not do alone: lists that earlier releases dropped cannot be had again, and a list may also just be out of reach.
Sparing only files that are older than the job was rejected, since a repaired input is newer, and clocks differ.

**Test.** `fetch_replaces_no_file_once_the_list_of_its_jobs_inputs_is_lost`.

**Cost.** For such a job, an earlier output must be removed before it is fetched again.
