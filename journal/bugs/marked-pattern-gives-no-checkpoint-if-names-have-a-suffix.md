# A marked pattern gave no checkpoint if names had a suffix

**Found by** an independent test of the changes to the MPI folder.

**Seen.** Under `'restart.{step}'`, a program that removes its last restart file and writes `restart.N.bin` no longer gets any checkpoint.

**Cause.** A fix for drafts took the role from every name whose step was not known.

**Fix.** Only a name that ends as a draft's does loses it.

**Test.** `a_draft_that_has_no_step_is_no_restart_file`.

**Cost.** Not measured.
