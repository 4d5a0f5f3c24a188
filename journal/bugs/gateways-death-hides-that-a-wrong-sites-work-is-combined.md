# A gateway's death hid that a wrong site's work was combined

**Found by** the second outside test of the core.

**Seen** A site that wrote nothing ran a job alone, and its leader died as other sites' nodes came. It was set aside, and the job exited 0 with 54 of 64 shots.

**Cause** [The same](resumed-job-keeps-the-work-of-a-site-that-it-finds-wrong.md): the new leader knew nothing of what the old one had released.

**Fix** The scheduler notes that the only site with released work has a leader that does not know of it, and applies the same rule.

**Test** `jobs/odd_sites.rs`, `so_does_one_whose_wrong_site_has_another_leader_by_then`.

**Cost** As there.
