# A kernel left a setuid file through an overlay

**Found by** the second outside test of the operator's tools.

**Seen.** In namespaces of its own, a kernel served itself a setuid file over FUSE, and had an overlay copy it into a `writable` folder.
With that file its user read the node's key.

**Cause.** The filter judges calls that carry a mode, and an overlay's copy makes none. Every sandbox had `/dev/fuse`.

**Fix.** A sandbox that writes to the host, in `writable` folders or with `--in-place`, has no source of setuid files of the nodes' account.
It gets no `/dev/fuse`, and an MPI job's shared folder shows files without the two bits. Other mounts still work.

**Not fixed.** The site's wrapper needs the device to mount an image. On a node with both a `wrapper` and `writable` folders, a job with an
image can still do this. A filter cannot read which file system a mount asks for. The limits in `docs/design/security.md` say what to do there.

**Test.** `a_program_that_writes_to_the_host_has_fuse_only_if_the_sites_wrapper_starts_it` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** In such a sandbox a job cannot mount FUSE file systems of its own.
