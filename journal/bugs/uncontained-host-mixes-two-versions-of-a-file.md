# An uncontained host mixed two versions of a file

**Found by** an independent test of the stated limits.

**Seen** A table changed under a job, with exit 0.

**Cause** A host that can trace nothing ran any job.

**Fix** Such a host fails each attempt, so other hosts compute. If there are none, the job fails and says to give `--allow-untraced`.

**Test** None of its own: it needs a host without Landlock.

**Cost** Such jobs need the option.
