# A fetch published another's unfinished part file

**Found by** an independent test of the stores.

**Seen.** The user removed a stalled fetch's part file and fetched again. The first went on, and exited with 0 and an empty output.

**Cause.** The draft was renamed by its path, which was checked only as it was opened.

**Fix.** Before any old file goes, the draft gets a random name, which is checked against its descriptor. If it has lost its name, it is copied from the descriptor.

**Test.** `an_output_gets_its_own_bytes_though_another_has_taken_the_name_of_its_part_file` in `crates/api/client/src/output.rs`.

**Cost.** One more rename for a large result.
