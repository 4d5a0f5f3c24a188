# A local job failed in a folder whose name has a space

**Found by** an independent test of the clients.

**Seen** `{model}` in a line of shell was cut at the space, and only under `--local`.

**Cause** Kernels were given the user's own path.

**Fix** A file in a folder with such a name is handed out by a link in scratch space.

**Test** `a_shell_finds_a_broadcast_file_whatever_the_users_folder_is_called`.

**Cost** None.
