# A preview mixed two sites' tables

**Found by** an independent test of what kernels read.

**Seen.** Each chunk read a table of its own, and one site's were old. `fetch --partial` said only that chunks were lacking.

**Cause.** The closing check comes only before a result is saved.

**Fix.** The client asks the sites about each file that only some have read. It refuses if every site that answers has another version of a file that its reader still has.
A file that was edited everywhere since is no reason. A colleague may not see the register, so a shared job's preview is not checked, and nor is the dashboard's picture.

**Test.** `a_preview_is_refused_if_its_chunks_have_read_two_sites_versions_of_their_own_tables` in `jobs/versions.rs`.

**Cost.** Before such a preview, the nodes read those files.
