# A hard link in a share stopped the delivery

**Found by** the outside test of the shared folder.

**Seen.** A hard link inside a `--share` on another file system failed every delivery, after a moved input had been removed.

**Cause.** The link was made in the working directory's state folder.

**Fix.** Each file system has its own shelf, where its drafts and links are made. See [the rule of a delivery](edit-during-delivery-is-overwritten.md).

**Test.** `a_share_on_another_file_system_gets_its_links_and_moved_files` in `crates/api/client/src/mpi/folder/commit/tests.rs`.

**Cost.** A hidden folder in such a share during the delivery.
