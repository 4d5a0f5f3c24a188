# A reference without rows vouches for a wrong site

**Found by** the outside test of the core.

**Seen** Half of the shots rightly give only a header. A site that always does so passes its check on one of those, and the job is done with no rows.

**Cause** One chunk is compared across sites, and samples are repeated only at the doubted site.

**Fix** None. On that chunk the site cannot be told from a sound one that is far quicker, and it takes the other chunks before the slow sites have given a row.

**Left** Other sites would have to compute several of its chunks before its work is released. That has not been tried.

**Test** The script of this name, which is expected to fail.

**Cost** None.
