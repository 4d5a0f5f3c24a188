# A sorted `--kernel-env` file lost what followed a shell's function

**Found by** an independent test of the fixes to kernels.

**Seen.** In the output of `env | sort`, every variable after a module system's function was dropped, with exit 0.

**Cause.** [An earlier fix](kernel-env-with-quotes-or-declare-is-misread.md) passed over all lines up to the function's closing brace, which sorting moves to the end.

**Fix.** A function's body ends at the first line that is not indented.

**Test.** `what_env_prints_is_read_and_what_needs_a_shell_is_refused` in `crates/runtime/executor/src/site_variables.rs`.

**Cost.** None.
