# A store host without inodes kept its replica from saving

**Found by** an independent test of the stores.

**Seen.** A large job never ended, although another store host had room.

**Cause.** The host reported its free bytes, so every attempt included it.

**Fix.** It reports no room if it has few inodes left, or if a trial file meets a full disk or a quota.

**Test.** `a_store_host_has_its_sites_ports_and_no_room_without_inodes_and_leaves_with_its_replica`.

**Cost.** One nameless file of a byte for each report.
