# A kernel that removed its own folder or link never ended

**Found by** the review of the tracing of reads.

**Seen** Chunks were computed again for ever, with no message, if a kernel made and removed a folder or a link in a writable place, or read through `..` from such a folder. [Tracing](module-upgraded-in-mid-job-is-mixed.md) had caused it.

**Cause** The name was gone after the chunk, and nothing said that the kernel had made it. Making a folder was not traced, and calls on a link were put down to its target.

**Fix** Calls that make, move or remove a name mark that name, and follow no link. What such a link leads to is the input, and a path is resolved as far as its last `..`. If one chunk's output is refused eight times on a node, the job goes on there without tracing.

**Test** `jobs/reads.rs`, `a_kernel_may_make_and_remove_folders_and_links_where_it_can_write`.

**Cost** `mkdir` is held up like the other calls.
