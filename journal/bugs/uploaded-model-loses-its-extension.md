# An uploaded model lost its extension

**Found by** a review of the client against `--local`.

**Seen.** `-b model=velocity.bin.gz` reached the kernel as `model` if the file was uploaded, and under its own name if it was exported or the job was local. A kernel that goes by the extension read it wrongly, with exit 0.

**Cause.** A job's description had only the digest of an upload.

**Fix.** It has the file's name too, and one function says what a kernel's file is called. Keeping only the extension was rejected: a kernel can see the whole name, so the job would still differ from `--local`.

**Test.** `a_broadcast_file_keeps_its_name_whether_it_is_exported_or_uploaded`.

**Cost.** The name is now part of the job. The same bytes under another name make a different job for `--id`, and reuse neither a series' work nor warm kernels, as was already so for exported files.
