# `run` replaced a model that was named with its site

**Found by** the outside test of the clients.

**Seen** `run -b model=SITE:velocity.bin -o velocity.bin` replaced the model.

**Cause** The check passed over files with a `SITE:`.

**Fix** Each such file is checked once its site has found it. See [the one guard](fetch-overwrites-the-jobs-model.md).

**Test** `run_spares_a_broadcast_folder_a_file_named_with_its_site_and_the_job_file` in `testing/system/tests/jobs/own_files.rs`.

**Cost** None.
