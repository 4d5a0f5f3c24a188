# A kernel stopped its node with a pipe above an export

**Found by** the outside test of the operator's tools.

**Seen.** A kernel made a pipe named `gridspan-export.toml` in a `writable` folder above an export. No job ran on that node afterwards.

**Cause.** Whatever had that name was read to its end, for every sandbox. A link to `/dev/zero` would have exhausted the memory.

**Fix.** Rules and a `pyvenv.cfg` are read only from a regular file, and only up to 1 MiB. Anything else closes that export alone.
A kernel [can no longer make the file](kernel-closes-an-export-with-rules-above-it.md).

**Test.** `rules_that_are_a_device_a_pipe_or_huge_are_refused_at_once` in `crates/runtime/storage/src/exports.rs`.

**Cost.** None.
