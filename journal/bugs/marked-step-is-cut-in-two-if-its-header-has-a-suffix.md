# A marked step was cut in two if its header had a suffix

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `'restart.{step}'`, every checkpoint holds the next step's `restart.N.hdr` without its `restart.N`, with no warning, so the restart fails.

**Cause.** A fix for drafts took the role from every name whose step was not known.

**Fix.** Only a name that ends as a draft's does loses it.

**Test.** `a_draft_that_has_no_step_is_no_restart_file`.

**Cost.** Not measured.
