# A local kernel emptied a named folder, where scratch space took no overlay

**Found by** an independent test of the stated limits.

**Seen** With `$TMPDIR` on an overlay, a kernel's `rm -rf /tmp/*` deleted the user's files in a folder of `/tmp/project` that its command named.

**Cause** The overlay that keeps that folder out of `/tmp`'s listing could not be mounted, and the sandbox went on without it.

**Fix** The overlay's upper layer then lies in memory. If Linux allows no overlay at all, the job fails before any kernel runs, and says to move the folder.

**Test** `a_kernel_that_empties_tmp_spares_a_named_folder_although_scratch_space_is_on_an_overlay`. The refusal has none: it needs Linux before 5.11.

**Cost** In that case a kernel's `/tmp` takes memory (its `$TMPDIR` does not), and each chunk gets a new sandbox. Not measured.
