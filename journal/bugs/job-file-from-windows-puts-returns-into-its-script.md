# A job file from Windows put returns into its script

**Found by** an independent test of the clients.

**Seen.** `grep -v dead` in a string of several lines kept the dead rows, with exit 0.

**Cause.** The TOML parser keeps the file's line ends within such a string.

**Fix.** They are made Linux's before the file is parsed.

**Test.** `a_script_in_a_file_from_windows_has_no_returns` in `crates/api/client/src/options/file.rs`.

**Cost.** None.
