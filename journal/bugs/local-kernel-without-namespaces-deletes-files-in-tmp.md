# Without user namespaces, a local kernel deleted files in the real `/tmp`

**Found by** an independent test of the stated limits.

**Seen** A kernel's `rm -f /tmp/*.su` deleted the job's own input.

**Cause** Nothing can be mounted there, so kernels had the machine's `/tmp`, and only broadcast files were protected.

**Fix** Each call that would change a file comes to the client by seccomp (`sandbox/spared.rs`). The job's files are read-only. In a temporary folder a kernel can remove only what its job has made. An attempt that would overwrite another's file there fails and says to use `$TMPDIR`, since a script might otherwise read the old bytes. That includes the file of a kernel that is running beside it. Without seccomp either (Linux before 5.9, or an image's wrapper), a job is refused if its files or its folder lie in a temporary folder. Other files in `/tmp` are then as exposed as when the program is run by hand. Landlock was not chosen: it grants by folder, so it cannot tell a kernel's file from an older one.

**Test** The two that begin with `without_namespaces_` in `jobs/old_machines.rs`. The refusal has none.

**Cost** A round trip to the client for each such call, on those machines only. Not measured.
