# A listed folder that was swapped was read as old and logged as new

**Found by** the outside test of the operator's tools and of the tracing of reads.

**Seen** A `readable` folder was replaced by a rename in mid-job. The next `--incremental` job exited 0 with an old table's output.

**Cause** A reused sandbox kept its mount of the old folder, while the node hashed what the host had at that path.

**Fix** After each chunk the node checks that the mounts which the kernel has used are still the host's folders. Otherwise the chunk is computed again in a new sandbox.

**Test** `jobs/reads.rs`, `a_sandbox_is_given_up_once_a_folder_that_it_shows_has_been_replaced`.

**Cost** A few `stat` calls for each chunk.
