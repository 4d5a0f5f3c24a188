# A glob with a long tail wedged the gateway

**Found by** the review of the security fixes.

**Seen.** `export/*/..` five times and then `/0/..` 600 times cost a gateway a core long after the command had gone.

**Cause.** [The first fix](glob-with-dots-wedges-the-gateway.md) counted only the steps that list a folder.

**Fix.** Every step that reaches a folder again, with as much of the pattern left, counts for the names in its path. The search
gives up after ten million, which takes seconds. It is still not cancelled with its command.

**Test.** `a_glob_that_leads_through_the_same_folders_in_countless_ways_is_refused` in `crates/runtime/storage/tests/patterns.rs`.

**Cost.** A glob that reaches the same folders about a million times is refused. A search notes up to four million more folders in
memory.
