# A short first output failed a kernel that will not overwrite

**Found by** the outside test of the core.

**Seen** A sound job of one round failed, or hung if its kernel skips finished shots.

**Cause** A fast host's short first output was doubted as a slow start. Its check failed or was empty, and the output was dropped.

**Fix** A kernel that always skips its work would have answered as at first. So outputs that are doubted for nothing else are then kept, unless the site has seen the kernel repeat a chunk.

**Test** `a_short_first_output_is_kept_if_the_kernel_skips_or_refuses_its_check`, in `gateway/job/evidence.rs`.

**Cost** None.
