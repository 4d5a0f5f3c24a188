# A model that fitted whole hung its job when it was cropped

**Found by** the outside test of the data.

**Seen:** A model of 120 MB ran whole under `disk_mib = 200`. With `--crop` the job stopped for ever at 5 of 10 chunks.

**Cause:** A leader kept every tile until the job ended, and at the exporting site the array as well.

**Fix:** When there is no room for a block, the leader evicts the older half of the job's tiles. One that is asked for again is cut or fetched again, and must have the checksum that it had.

**Test:** `a_model_that_fits_a_gateways_budget_once_can_be_cropped` in `testing/system/tests/site/room.rs`.

**Cost:** A gateway that is short of room may fetch a tile more than once.
