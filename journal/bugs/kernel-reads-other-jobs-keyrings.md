# A kernel read the keyrings of the node's account and of other jobs

**Found by** the second outside test of the operator's tools.

**Seen.** A kernel found keyrings in `/proc/keys`, linked them, and read a secret of the node's account and one of another user's kernel.

**Cause.** Keyrings belong to an account, whatever the namespace. A sandbox only left its session's keyring.

**Fix.** In every sandbox `add_key`, `request_key` and `keyctl` fail as on a Linux without keyrings, for 32-bit programs too. `/proc/keys`
still lists the names of the account's own keys: with a mount over it, Linux would refuse a container its own `/proc`.

**Test.** `a_program_has_no_keyrings` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** Programs have no keyrings. Every sandbox has a small seccomp filter, which Linux answers itself.
