# Another rank's lock undid stores to a file's last byte

**Found by** an independent test of the locks.

**Seen.** A rank sized, mapped and filled its own images while another on its node took locks. Up to 15 of 1,000 had a wrong last cell.

**Cause.** A lock tells Linux that a file has grown by storing its last byte, as read earlier, in the cache. It did so even if Linux knew the length.

**Fix.** A change of length on this node, and pages that are written back, count as Linux knowing it. The byte is read only after stores have been written back. For a file that another node has made longer, or that was just opened, a first store to that byte in the moment between can still be undone.

**Test.** The habit `beside_locks` of `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`.

**Cost.** None.
