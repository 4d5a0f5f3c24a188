# A local script whose interpreter was in `/tmp` could not start

**Found by** the review of the clients' fixes.

**Seen** `#!/tmp/venv/bin/python` gave "No such file". So did `vfile=/var/tmp/vel`, a script's neighbour, and a broadcast path with `..`.

**Cause** The kernel's own `/tmp` hid them.

**Fix** A script's interpreter with its installation, a program's folder, and each file that an argument or a variable names are shown, read-only. A path with `..` is handed out as a link. A path within a line of shell stays hidden, since it may be a scratch file.

**Test** `a_local_kernel_finds_its_interpreter_its_neighbours_and_named_files_in_tmp` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
