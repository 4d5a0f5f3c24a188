# An output rotted on the disk while its kernel ran

**Found by** the outside test of the known limits.

**Seen** A byte of an output that was too large for memory changed before its kernel ended, and reached the result.

**Cause** An output's checksums were made only afterwards.

**Fix** A thread follows the kernel's offset, and sums the bytes behind it while Linux still has them in memory (`partial/guard.rs`). If they differ at the end, the chunk runs again.
An output that is written with `pwrite` has a checksum for each block of 4 KiB, from when that is first found written at both ends.
**Still open:** a kernel's own second write looks just like rot. So the first 4 KiB, which may be a header, are left out, as is an output that is sized beforehand or in which the kernel seeks back, and a block from `pwrite` with zeros at an end, and the second of two in a row that have changed is believed.
Only a file system of the node's own would see each write, and not every node can mount one.

**Test** `storage/tests/partials.rs`, `nor_if_it_has_changed_behind_its_kernel_unless_every_output_does`, and `nor_if_a_part_has_changed_that_was_written_out_of_order`.

**Cost** An output on the disk is read twice more. A kernel that goes back in its output unseen, and ends at its end, or that writes a block twice with `pwrite`, has a chunk computed again on each node.
