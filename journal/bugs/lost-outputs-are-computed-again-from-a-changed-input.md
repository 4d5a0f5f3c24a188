# Lost outputs were computed again from a changed input

**Found by** a script that changed an `--intermediate` job's input through a mapping, on `tmpfs`, and then emptied one site's disks.

**Seen** The next job read outputs of the old bytes beside outputs of the new, and ended with 0.

**Cause** The repair checked the input's stamps, which had not moved. It also hashed its chunks twice, which shows only that they stayed the same during the repair.

**Fix** A receipt has the digest of the chunk that its kernel read. No job may read the outputs if a later receipt has another digest than the one that it replaces.
Computing all the outputs again would also be sound, but one lost site would then cost the whole job on every network file system.

**Test** `a_lost_output_is_not_replaced_by_that_of_other_bytes_with_the_same_stamp`, in `testing/system/tests/jobs/chains.rs`.

**Cost** 32 bytes for each output. The change is found only after the repair has run, and the repaired job still shows as `kept`.
