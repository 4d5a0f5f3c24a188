# A glob with a folder after a link missed a host that was down

**Found by** an independent test of the operator's tools.

**Seen.** `current/shots/*.su` ran on one host's files of two, with exit 0.

**Cause.** The search began at the deepest folder that exists, so a link above that was never noted.

**Fix.** It notes what the pattern becomes in that folder's real place.

**Test.** `a_link_is_noted_wherever_it_lies_before_the_wildcard`.

**Cost.** None.
