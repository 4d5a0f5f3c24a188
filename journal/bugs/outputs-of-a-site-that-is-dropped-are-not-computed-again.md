# The outputs of a dropped site were not computed again

**Found by** an independent test of the export rules.

**Seen.** Once `sites` had dropped a site, and that had cleared its outputs, their readers failed. The fix that clears them brought this.

**Cause.** The repair asked for the job's first list of sites, which the export refused.

**Fix.** It keeps to the rules as last heard.

**Test.** `the_outputs_of_a_site_that_their_export_drops_are_computed_at_the_others`.

**Cost.** None.
