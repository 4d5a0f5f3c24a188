# A `--kernel-env` line with quotes or `declare` was misread

**Found by** an independent test of kernels.

**Seen.** `declare -x GAIN="2"`, an indented line or a byte-order mark left the variable unset, and `GAIN="2"` kept its quotes.

**Cause.** Only `export` and a space before `=` were taken for a shell's syntax, and every indented line for a function's body.

**Fix.** A name with a space in it, `setenv` and a quoted value are refused by their line. The mark is dropped, and only a function's own lines are passed over.

**Test.** `what_env_prints_is_read_and_what_needs_a_shell_is_refused` in `crates/runtime/executor/src/site_variables.rs`.

**Cost.** A value cannot both begin and end with a quote.
