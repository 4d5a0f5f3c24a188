# A job file in a folder with a colon was refused

**Found by** an independent test of the clients.

**Seen.** `gridspan run 2031-05-04_22:00/night.toml` exited with 2.

**Cause.** The folder was put before the file's paths, and then read as `SITE:`.

**Fix.** Such a folder gets `./` before it.

**Test.** `a_folder_with_a_colon_is_not_taken_for_a_site` in `crates/api/client/src/options/file.rs`.

**Cost.** None.
