# A read error at a gateway's start erased the day's accounts

**Found by** an independent test of disk faults.

**Seen.** `usage` said that nothing was used, though the file was sound.

**Cause.** A file that could not be read was set aside for good.

**Fix.** Each query tries such files again, and merges them. While one cannot be read, `usage` names it and exits with 5.

**Test.** `a_day_that_cannot_be_read_is_a_gap_until_it_can`, in `crates/runtime/daemon/src/gateway/accounts/mod.rs`.

**Cost.** The operator must remove a file that is damaged for good, even if a partner has all that it held.
