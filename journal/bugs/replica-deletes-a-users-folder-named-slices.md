# A replica emptied a user's folder named `slices`

**Found by** an independent test of the stores.

**Seen:** A replica was given a folder that held other things. It started without a word, and deleted every folder within `slices`.

**Cause:** The list of names that a replica claims lacked that one, and `log.new` and `log.damaged` too. Nothing tied the list to the paths that the code uses.

**Fix:** All three are claimed. A log host and a store host now hold their folder as a `ClaimedFolder`, which gives the path of no entry that it has not claimed.

**Test:** `an_entry_that_no_daemon_made_is_refused_and_nothing_is_claimed` in `crates/runtime/daemon/src/claims.rs`.

**Cost:** None.
