# Deep folders exhausted a gateway's memory

**Found by** the outside test of security.

**Seen.** A rank made 3,000 empty folders with long names, each within the last, and the gateway passed 2 GB.

**Cause.** Saving a tree spells out every path, which takes memory as the square of the depth. Nothing bounded a path's length, although
none of over 4,096 bytes could be delivered.

**Fix.** Making, linking or moving fails with `ENAMETOOLONG` and a note if any path would pass 4,096 bytes. A save's memory now grows only
with the number of names, which has its own bound. `memory_mib` is still no hard limit.

**Test.** `no_path_grows_longer_than_could_be_delivered_by_making_or_by_moving_folders` in `crates/core/folder/src/tests.rs`.

**Cost.** Moving a folder walks what is known to be in it. An older node reports the refusal as `EACCES`.
