# A power cut brought back an earlier policy

**Found by** an independent test of syncs.

**Seen** After one gateway's power cut, the earlier policy was in force at both.

**Cause** The gateway synced its record, and not the operator's file. The file system took the edit back, and the old text passed for a new edit.

**Fix** One function writes the record, and it first makes the operator's file durable.

**Test** None yet. The script that showed it, by cutting the power of an ext4 disk, now holds. No unit test can see a missing sync.

**Cost** Two more syncs for each edit or eviction; not measured.
