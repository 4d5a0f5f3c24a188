# A new folder of results was not durable

**Found by** an independent test of syncs and power cuts.

**Seen.** A trace of `fetch` had the `mkdir`, and no sync of the folder above.

**Cause.** Only the folder itself was synced.

**Fix.** The folders of named results and of MPI results go through `create_synced_folder`, which now syncs every level that it has made.

**Test.** `the_name_of_a_new_folder_of_results_is_synced` in `testing/system/tests/jobs/own_files.rs`.

**Cost.** Three more syncs of folders. Not measured.
