# A reader kept the gateways' room from the repair that it awaited

**Found by** an independent check of clients' records.

**Seen.** Two jobs of a chain each had a model that filled a gateway. After the loss of a site, the second waited for the first one's outputs, and their repair for the room.

**Cause.** A stalled job counts for nothing at admission, but keeps its files at the gateways.

**Fix.** If a repair has lacked such room for 30 s, its user's stalled readers with large files go back to waiting for their inputs, which frees their room.
A job that only lacks slots keeps its reservation at the gateways.

**Test.** `a_reader_gives_its_models_room_to_the_repair_for_which_it_waits`.

**Cost.** Such a reader computes its chunks again.
