# A site's new leader never got the running jobs

**Found by** the outside test of the core.

After a leader's death, 30 jobs with 100 kB of arguments each stood still. It has the cause, the fix and the test of [a long command line](long-command-line-never-reaches-a-site-on-a-thin-link.md).
