# A local kernel that emptied its `/tmp` emptied a folder that its command named

**Found by** the review of the clients' fixes.

**Seen.** `rm -rf /tmp/*` in a kernel deleted the earlier results in `/tmp/project/results`, with exit 0.

**Cause.** A named folder is writable, and the kernel's `/tmp` listed the project that holds it.

**Fix.** That `/tmp` is then an overlay. The project's mount point is made in its lower layer, and removed from there once it is mounted on. So its path works, and no listing has it. A link in place of the project was rejected, since `find /tmp/project` would find nothing.

**Where no overlay can be mounted,** the job [is now refused](the-last-limits-of-the-contracts.md).

**Test.** `a_local_kernel_that_empties_its_temporary_folders_spares_a_folder_that_it_may_write_to` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** A sandbox whose kernel leaves files in such a `/tmp` is not used again. Linux does not define what a change to a lower layer does, so only the test tells that it goes on working.
