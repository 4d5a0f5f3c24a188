# A glob with dots wedged a node

**Found by** the outside test of security.

**Seen.** Eight such globs took all of an exporting node's threads, and it ran nobody's job.

**Cause.** That of [the gateway's bug](glob-with-dots-wedges-the-gateway.md).

**Fix.** The same.

**Test.** `a_glob_that_leads_through_the_same_folders_in_countless_ways_is_refused` in `crates/runtime/storage/tests/patterns.rs`.

**Cost.** See that entry.
