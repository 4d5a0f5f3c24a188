# `fetch` deleted another file of the same length

**Found by** the outside test of the shared folder.

**Seen.** `fetch --output OTHER` deleted a file that had only the name and the length of one that the job had removed, with exit 0.

**Cause.** Only lengths were compared. A file that the job had written was overwritten with no comparison at all.

**Fix.** The result has a digest of each file that the job replaced or removed, which the user's site makes. A fetch displaces only files that match, and keeps and names the others. See [the rule of a delivery](edit-during-delivery-is-overwritten.md).

**Test.** `a_fetch_displaces_only_copies_of_the_originals_and_links_to_no_namesake` in `crates/api/client/src/mpi/folder/commit/tests.rs`, and `a_fetch_gives_a_linked_input_and_removes_only_copies` in `testing/system/tests/mpi/origin.rs`.

**Cost.** A change has a new field. At a job's end the user's site reads up to 256 MiB of replaced files, and the result waits up to 20 s if that site is silent. Files without a digest (larger ones, and those of earlier results or of a checkpoint) are kept with exit 5 even if they are true copies. A fetch over another job's files now keeps those too.
