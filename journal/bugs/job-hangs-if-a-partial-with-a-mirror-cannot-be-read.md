# A job hung if a partial that had a mirror could not be read

**Found by** the simulator's seed 3000000260, once another change had shifted its schedule.

**Seen.** All chunks were computed, and `status` said for good that the outputs of two had yet to reach the replicas.

**Cause.** The partial had rotted on its node, so its upload failed. The mirror on a second node took its place, but the entry still counted as being uploaded, and nothing looks at such an entry again.

**Fix.** The entry is idle after that failure, so the next review sends the mirror.

**Test.** `a_mirror_is_sent_in_the_place_of_a_partial_that_cannot_be_read` in `crates/core/scheduler/src/gateway/partials.rs`.

**Cost.** None.
