# Two models shared a disk budget, and neither arrived

**Found by** the outside test of the data.

**Seen:** Two jobs with models of 300 MB, each of which ran alone under `disk_mib = 400`, were submitted together. Each got a part of its model, and both waited for ever.

**Cause:** A file was charged to the budget block by block, and a job that was refused gave nothing back.

**Fix:** The first block of a job's files takes the room for all of them, or is refused. It is not taken sooner, since the files may be waiting for room at their source. The files that begin at the site and those that it fetches are counted apart, since a site that computes nothing never fetches any.
Not tried: two jobs that each need the other's exporting site, and a waiting job whose own read-ahead overflows into the budget. By reading, those can still wait for each other; `status` names the room.

**Test:** `two_models_that_each_fit_a_gateways_budget_take_turns` in `testing/system/tests/site/room.rs`.

**Cost:** A file that has stalled holds all of its room, and not only what has arrived.
