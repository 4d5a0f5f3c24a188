# Software that was changed through a mapping was mixed

**Found by** an independent test of the stated limits.

**Seen** A process on a node stored to a mapping of the node's copy of the job's software, and kept it open. The result had both versions.

**Cause** inotify reports such a store only when the file is closed.

**Fix** The seal asks Linux, by a lease, which of its files are open for writing, and reads those again before an attempt counts.
Left: it asks at most once in half a millisecond for each file, which is 15 s for an environment of 30,000. An attempt that ends between the store and the next search counts. To ask after every chunk would cost short chunks many times their own time.

**Test** `a_store_through_a_mapping_shows_while_its_file_is_still_open`.

**Cost** Five calls a file in each search. Not measured.
