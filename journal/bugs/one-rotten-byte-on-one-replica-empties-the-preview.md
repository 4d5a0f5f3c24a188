# One rotten byte on one replica emptied the preview

**Found by** an independent check of clients' records.

**Seen:** A bit of a stopped job's partial flipped on the nearest replica. `fetch --partial` there called its chunks missing, although two other replicas had them.

**Cause:** A replica lists its partials unread, and leaves damaged ones out of its preview. The gateway took the first preview.

**Fix:** If a preview has fewer chunks than its replica listed, the gateway asks those that have listed more. The replica that met the damage rereads that job's work, and fetches what is bad. Every replica also does so each week. A thumbnail still comes from the first replica, until that is mended.

**Test:** `a_preview_comes_from_a_replica_whose_partials_are_sound` in `testing/system/tests/site/stores/rot.rs`.

**Cost:** One more preview for each replica with damage, and one read of all kept work a week.
