# Jobs waited for ever for a dismissed site

**Found by** reading the list of known limits.

**Seen.** A job whose input lay at a dismissed site, or whose `--sites` named only such sites, stayed open until it was cancelled.

**Cause.** Once a job was accepted, a dismissed site was treated like one that is out of reach.

**Fix.** Such a job fails, and names the site. It first computes what has been fetched already, so it still ends well if that is all. An MPI job fails in place of its next start.

**Test.** `a_dismissal_ends_the_jobs_that_cannot_do_without_the_site_and_no_other`.

**Cost.** None. A job that needs a kind of node which only that site had still waits, since such nodes may yet join elsewhere. It holds no room meanwhile.
