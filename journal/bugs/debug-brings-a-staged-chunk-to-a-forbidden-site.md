# `debug` brought a staged chunk to a forbidden site

**Found by** an independent test of the guards.

**Seen** It did what `--local` refused.

**Cause** Each had its own check.

**Fix** Both pass `release`, which takes the rules from the log.

**Test** `held_bytes_reach_only_their_owner_and_only_where_their_export_allows`, in `testing/system/tests/jobs/chains/stages.rs`.

**Cost** None.
