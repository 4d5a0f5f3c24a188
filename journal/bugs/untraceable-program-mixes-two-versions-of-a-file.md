# An untraceable program mixed two versions of a file

**Found by** an independent test of the stated limits.

**Seen** A table changed under a job at one site, with exit 0.

**Cause** With one site, or `--site-builds`, such a kernel silently ran untraced.

**Fix** The job fails, and says to give `--allow-untraced`, which `resume` takes too. One site or `--site-builds` does not imply it: neither says that files stay as they are.

**Test** `a_kernel_that_cannot_be_traced_runs_only_on_the_users_word`.

**Cost** Such jobs need the option.
