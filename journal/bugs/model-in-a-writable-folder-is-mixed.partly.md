# A model in a writable folder was mixed

**Found by** an independent test of the stated limits.

**Seen** Kernels only read a model in a `writable` folder. It was written again in mid-job, and the job exited with 0 and rows of both.

**Cause** All that lay there was taken for the kernels' own logs, locks and caches.

**Fix** A file there is an input if it is older than the job and the node's kernels only read it (`node/writable.rs`). One that the command names is compared like any other data. Any other must stay unchanged, unless kernels write in its folder or its path says that it is a cache.
Left: an unnamed file beside what kernels write, and the network. A table that one kernel replaces while others read it looks the same to those others' nodes as a model that its user replaces, and the first must not fail.

**Test** `a_model_that_kernels_only_read_must_not_change_in_a_writable_folder_either`.

**Cost** Each node hashes such files, as it does those in a `readable` folder.
