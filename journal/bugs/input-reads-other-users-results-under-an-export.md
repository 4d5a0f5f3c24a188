# An input named a replica's files, and so read other users' results

**Found by** the outside test of the operator's tools.

**Seen.** A host's folder lay under an export. A user gave the replica's `blob_store` as `--input`, and got everybody's results.

**Cause.** Inputs were checked only against the names of keys.

**Fix.** Each daemon puts an empty file, `.gridspan-private`, in its data and cache folders. No host serves what lies in such a folder, in a
member's home, in a log of `up` or in the nodes' folder in memory, to a job or to a rank. An export within such a folder is served as before.
The search for keys in an export hides marked folders from sandboxes too.

**Limits.** A folder is marked once its daemon has been upgraded and started. A daemon that cannot write the marker logs that and goes on.

**Test.** `a_daemons_files_under_an_export_reach_no_job` in `crates/runtime/storage/tests/withheld.rs`, and
`what_the_daemons_keep_of_jobs_is_closed_to_other_accounts_and_marked_as_no_input` in `testing/system/tests/operator/users.rs`.

**Cost.** Each read looks for two names in every folder between the export and the file. An export that is itself a data or cache folder
is refused, and so is a glob that matches such files. A folder that no daemon uses any more stays closed until its marker is removed.
