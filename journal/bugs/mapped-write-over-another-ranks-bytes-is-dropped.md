# A mapped write over another rank's bytes was dropped

**Found by** the outside test of the shared folder.

**Seen.** Two ranks on two nodes kept a file mapped, and stored to the same bytes in turns, with `msync` and a barrier. The later store was lost, with exit code 0.

**Cause.** A node finds stores by comparing a page with what it gave to Linux. The second rank's page was stale, so there was nothing to compare it with once the old bytes were freed, and a store of the old value made no difference.

**Fix.** An `msync`, `fsync` or `close` that follows stores through a mapping returns only once every other node that has the file open for reading and writing has dropped those pages.

**Test.** The habit `mapping_in_turns` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** In a job on several nodes, such a call waits for a round trip to the furthest site. It uses three new requests, each on a stream of its own, which a daemon of an earlier build closes unanswered.
A plain `write()` still makes no other node drop a page, since every `close` would then cross a link. So a rank that stores over bytes which another has written that way must first open, lock or sync the file, as it must in order to read them.
