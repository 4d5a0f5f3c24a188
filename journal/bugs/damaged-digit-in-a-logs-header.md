# A damaged digit in a log's header passed for a newer release

**Found by** an independent test of the known limits.

**Seen.** With `gridlog3` in place of `gridlog2`, a replica refused to start until an operator had moved its log.

**Cause.** The layout's number had no checksum, and any higher one was believed.

**Fix.** A later layout must put the checksum of its first eight bytes in the header. Without that, another digit is damage, from which the replica recovers by itself.

**Test.** `a_damaged_digit_in_the_header_is_damage_and_not_another_release` in `crates/runtime/wal/tests/log.rs`.

**Cost.** None.
