# A hung leader stayed if its standby was only slow

**Found by** the outside test of the core.

**Seen** The site's jobs never ended.

**Cause** Only a gateway with no sick part could stand in.

**Fix** A slow gateway stands in for a hung one.

**Test** `sickness::tests::a_slow_gateway_stands_in_for_a_hung_one`.

**Cost** None.
