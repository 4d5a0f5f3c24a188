# A killed `fetch` left named results of two jobs

**Found by** the outside test of the clients.

**Seen** The new `gradient` lay beside the old `misfit`.

**Cause** Each result was synced and renamed in turn.

**Fix** All the drafts are synced, then the old results are removed, and only then are the drafts renamed. Exchanging the whole folder would have moved the user's other files.

**Test** `a_killed_fetch_never_leaves_named_results_of_two_jobs` in `testing/system/tests/jobs/own_files.rs`.

**Cost** A kill in those moments leaves some results missing, until they are fetched again.
