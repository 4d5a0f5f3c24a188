# A kernel read a key that lay deep in an export

**Found by** an independent test of the stated limits.

**Seen.** A visitor's kernel read a file in `.ssh` behind 2,100 shots. `key-deep-in-a-listed-folder-is-readable` showed the same with a gateway's key in a `readable` folder.

**Cause.** The search stopped after 2,000 entries, or 20,000 for `--in-place`, and the rest passed for clean.

**Fix.** [The search has no bound](../searching-all-that-a-sandbox-shows.md).

**Test.** `a_kernel_finds_no_deep_key_and_no_closed_folder_and_supplies_no_missing_export`, in `testing/system/tests/site/covers.rs`, and `a_key_is_found_behind_any_number_of_files_and_a_crowd_of_keys_hides_only_its_folder`.

**Cost.** A node lists every folder that it shows before it joins, and keeps their names in memory. Not measured on a large shared disk.
