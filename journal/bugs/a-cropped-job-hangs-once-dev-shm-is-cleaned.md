# A cropped job hung once `/dev/shm` was cleaned

**Found by** the outside test of the data.

**Seen:** A node's files in memory were deleted, as systemd does at a logout. A cropped job never ran on that node again, and `status` gave no reason.

**Cause:** The folder for the boxes was made once, and its absence was taken for a rotten tile.

**Fix:** A node makes a new folder, and a new runner whose sandboxes show it. A box that has gone is cut again, and a chunk does not count if its box went while it ran. Warm kernels whose folder has gone are not used again, and the nodes' folder in memory is remade as a private one.

**Test:** `a_cropped_job_goes_on_when_its_hosts_memory_is_cleaned` in `testing/system/tests/site/room.rs`.

**Cost:** A few `stat` calls for each cropped chunk.
