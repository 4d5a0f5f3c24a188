# A full disk cut an output short after a seek

**Found by** the outside test of the known limits.

**Seen** A kernel sought beyond the room that was reserved for its output, and wrote without checking while the disk was full. The job exited 0 with 6 of 81,048,576 bytes.

**Cause** Only the output's length was held against its room, and a failed write does not raise that.

**Fix** The offset at which the kernel leaves its output is held against the room too, and the chunk is then computed again in memory.
A `pwrite`, or a seek back afterwards, leaves no trace at all. So the disk is looked at every 20 ms while the kernel runs, and if it ever had less than 256 MiB free (or a 16th of a small disk), which can be written between two looks, an output whose length is not fixed is computed again.
**Still open:** a quota, and a disk with more room that `fallocate` fills only between two looks. To hold up each `pwrite` and `lseek` would slow every kernel that reads large files.

**Test** `storage/tests/partials.rs`, `nor_is_it_believed_if_its_kernel_has_sought_beyond_the_room`, and `nor_if_its_disk_was_full_for_a_while`.

**Cost** A disk that nearly fills costs the chunks that are then writing such outputs to it. If it stays so, they are kept in memory.
