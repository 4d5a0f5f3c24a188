# A copy of a broadcast file could not be written on nodes

**Found by** an independent test of kernels and their nodes.

**Seen** `cp {par} x; echo … >>x` worked under `--local`, and failed silently on nodes.

**Cause** A node's copy had mode 0500 and a box 0444, which `cp` passes on.

**Fix** Their owner may write them, by their modes. Mounts, Landlock and the seal guard them, as before. Under `--local`, a write-protected file of up to 256 MiB is handed out as a copy with that mode too.

**Test** `a_kernel_can_write_to_its_copy_of_a_broadcast_file_or_a_box`.

**Cost** One copy of such a file for each local job.
