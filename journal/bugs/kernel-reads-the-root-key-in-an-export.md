# A kernel read the root key in an export

**Found by** the review of the security fixes.

**Seen.** A key in an export was refused as an input, but a kernel read it by its path on a node that lists the export.

**Cause.** The sandbox was shown the whole export, and nothing asked the list of secrets.

**Fix.** When a job starts, the node searches the first 2,000 entries of each export, from the top down, and hides the keys that
it finds.

**Not fixed.** A key that lies deeper or comes later, or lies in a `readable` or `writable` folder, can be read.
`docs/design/security.md` no longer says that the list is asked on every path.

**Test.** `a_kernel_cannot_read_a_key_in_an_export_by_its_path` in `testing/system/tests/operator/hostile.rs`.

**Cost.** Each job's start on such a node lists up to 2,000 entries of each export.
