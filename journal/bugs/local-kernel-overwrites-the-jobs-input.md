# A local kernel overwrote the job's input

**Found by** the review of the clients' fixes.

**Seen** By their paths, a kernel changed the input and the files of a broadcast folder.

**Cause** Only what was handed out to kernels was read-only, and of a folder that is a copy.

**Fix** The inputs and the originals of broadcast files, folders and software are read-only too. Beyond 256 paths, the folders that hold them are.

**Test** `a_local_kernel_cannot_change_an_input_or_a_broadcast_folder_by_its_path` in `testing/system/tests/jobs/own_files.rs`.

**Cost** Up to 256 more mounts for each sandbox. A kernel cannot write beside the inputs of a job that has more.
