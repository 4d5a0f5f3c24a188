# A `--kernel-env` that was written for a shell was misread

**Found by** an independent test of the fixes to what kernels read.

**Seen** With `export GAIN=2`, kernels lacked the variable and nothing said so.

**Cause** Three places split each line at `=`, and none looked at the name.

**Fix** One function reads the file, and refuses such a line.

**Test** `what_env_prints_is_read_and_what_needs_a_shell_is_refused`.

**Cost** None.
