# A local kernel wrote through a link in a broadcast folder

**Found by** the review of the clients' fixes.

**Seen** Under `--local`, a kernel changed a file of the job's by its path, which was a link out of a broadcast folder.

**Cause** Only the folder itself was read-only.

**Fix** So is all that its links lead to. A folder under `/tmp` that the command names stays writable: it is where results go, and no mount lets a kernel replace files there but not remove them.

**Test** `jobs/own_files.rs`, `a_local_kernel_cannot_write_through_a_link_in_a_broadcast_folder`.

**Cost** Up to 256 more mounts for each sandbox. Beyond that, the folders that hold the targets are read-only.
