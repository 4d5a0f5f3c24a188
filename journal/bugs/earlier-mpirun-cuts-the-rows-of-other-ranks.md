# An earlier mpirun cut the rows of other ranks

**Found by** the review of the fixes to MPI's rows and values.

**Seen.** An earlier client on an upgraded consortium left 10 rows of 12 after a restart, with exit 0.

**Cause.** It read the first eight bytes of a follower's mark, took the follower for a rank that has checkpoints of its own, and cut all that came after the mark.

**Fix.** A follower's mark has seven bytes, which an earlier client reads as no mark.

**Test.** `a_followers_mark_is_too_short_for_an_earlier_client_to_read` in `crates/core/protocol/src/gang/call.rs`.

**Cost.** Format: that mark's bytes.
