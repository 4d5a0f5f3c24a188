# A store through a mapping mixed two versions of a table, or of a Zarr array

**Found by** an outside test of the first contract.

**Seen** A program had filled a file through `numpy.memmap`, and filled it again between two chunks. The job exited with 0, with old and new chunks.

**Cause** Only the first store to a clean page moves a file's times. Plain inputs allowed for that. Zarr's blocks did not, and a node hashed a table once a job and then trusted its stamp.

**Fix** Dirty pages are sent to the disk after the stamp is taken and before the file is read: for a table, while the kernel's `open` is held up. Any later store then moves the stamp.
Under an overlay that takes `fdatasync`. `tmpfs` never cleans a page, so there a table's digest is part of its stamp.
The first fix missed an overlay on `tmpfs`, as diskless nodes have. A file of an overlay is now hashed unless it has extents on a disk, which needlessly includes those of a SquashFS layer.

| not chosen | why |
| --- | --- |
| Clean the pages when the table is first hashed | That is after the first chunk has read it. |
| Hash every table around every chunk | Large tables on shared disks are common, and would be read whole for each chunk. |
| Hash on `tmpfs` only while there is a writer | One can come and go between two looks, and Linux tells only the file's owner. |

**Cost** Each look at a file of data opens it. A table on `tmpfs` is read whole twice a chunk. Neither was timed. To store the same bytes again now replaces a warm kernel, as to write them does.

**Left** Programs, modules and the system's folders are known by their stamps alone. Another host's dirty pages are out of reach.

**Tests** `a_store_through_a_mapping_under_a_job_fails_it`, and `a_store_to_a_page_that_was_dirty_already_moves_a_blocks_stamp`.
