# A cancel dropped the ranks' files for a gateway's full disk

**Found by** the outside test of the clients.

**Seen** A gateway's disk was full for five seconds during a cancel, and nothing that the ranks wrote was saved.

**Cause** Listing the files wrote to that disk, and was not tried again as storing them is.

**Fix** Manifests stay in memory until they are stored, and listing what was printed is tried again.

**Test** `losses::a_cancel_waits_for_room_on_its_sites_disks`. It also passes without the fix, so only the outside script has shown the bug.

**Cost** A gateway holds a manifest in memory while it is saved.
