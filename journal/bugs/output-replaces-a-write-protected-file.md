# An output replaced a write-protected file

**Found by** an independent test of the clients.

**Seen.** `--output` replaced what `>` and `cp` refuse to.

**Cause.** A rename does not ask the file's mode.

**Fix.** `OutputFile::create` refuses a file that its user may not write.

**Test.** `an_output_replaces_no_write_protected_file` in `crates/api/client/src/output.rs`.

**Cost.** Such a file must be removed first.
