# The user's version of a named model did not always win

**Found by** an independent test of the fixes to what kernels read.

**Seen** The nodes' old model was used with exit 0 under `--site-builds`, or if its path had `..` in it or was joined to an option.

**Cause** The client hashed nothing under that option, and spelt such paths otherwise than nodes do.

**Fix** That option spares only programs, and the client names paths as nodes do.

**Test** `a_file_of_data_that_the_command_names_is_the_submitting_machines`.

**Cost** None.

**Also seen** by `users-model-does-not-win-if-its-path-has-two-dots-or-follows-an-option`, which now holds. Your version of a named file does not win if its path has .. or is joined to an option.
