# A glob with dots wedged the gateway

**Found by** the outside test of security.

**Seen.** `export/*/../*/../…/x` cost a gateway a core for ever, long after the command had gone.

**Cause.** The search bounded its matches, and not its steps.

**Fix.** It notes each folder that it lists, with how much of the pattern is left, and gives up after 200,000 entries of folders
where it has already been. That covers loops of links and repeated `**` too. A search is still not cancelled with its command.
This missed [steps that list nothing](glob-with-a-long-tail-wedges-the-gateway.md).

**Test.** `a_glob_that_leads_through_the_same_folders_in_countless_ways_is_refused` in `crates/runtime/storage/tests/patterns.rs`.

**Cost.** A glob that passes through one large folder by very many links, or through over four million folders, is refused.
