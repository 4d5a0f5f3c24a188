# `run` replaced a file of a broadcast folder

**Found by** the outside test of the clients.

**Seen** `run -b model=models -o models/velocity.bin` replaced the model.

**Cause** The check passed over folders.

**Fix** Broadcast and software folders are searched for the file. The job file and the file of costs are spared too. See [the one guard](fetch-overwrites-the-jobs-model.md).

**Test** `run_spares_a_broadcast_folder_a_file_named_with_its_site_and_the_job_file` in `testing/system/tests/jobs/own_files.rs`.

**Cost** A walk of those folders, if the output exists already. A job that broadcasts the folder with its own earlier output is now refused.
