# A file of the user's that the command names was not compared

**Found by** an independent test of kernels and their nodes.

**Seen** The nodes had an older version than the submitting machine, and the job gave another result than `--local`.

**Cause** The client hashed only programs.

**Fix** It also hashes each file of up to 1 GiB that an argument names by its full path, unless the job has `--site-builds`.

**Test** `a_file_of_data_that_the_command_names_is_the_submitting_machines`.

**Cost** Each submission reads those files. Not measured.
