# A second `join` replaced a store host's own ports

**Found by** an independent test of the reserves and renewals.

**Seen.** `join --again` put the site's in their place.

**Cause.** The fix that gives store hosts their site's ports laid those over the host's.

**Fix.** A replica's or a store host's own come first.

**Test.** None in the project: the script that showed it was run again.

**Cost.** None.
