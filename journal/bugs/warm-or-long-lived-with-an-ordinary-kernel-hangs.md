# `--warm` or `--long-lived` with an ordinary kernel hung

**Found by** the outside test of the clients.

**Seen.** A job of one `cat` never ended, and nothing said why.

**Cause.** The kernel's standard input is the node's channel. `cat` read the first message, and waited for more.

**Fix.** Reading the channel so drops the chunk's descriptors. If a new kernel has taken its message, and twice in a row none of
its processes has the output open, the node ends the channel. The kernel then exits, and its failure says what the options need. A
true long-lived kernel that has closed its output early finishes its chunk, and is replaced.

**Test.** `an_ordinary_kernel_that_is_run_as_long_lived_fails_and_is_told_why` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** Each attempt takes ten seconds to fail.
