# A holder never copied from a reserve that the rules had brought in

**Found by** an independent test of the reserves and renewals.

**Seen.** `wait` hung with all hosts up.

**Cause.** A holder's upkeep kept the list of sites with which it had begun.

**Fix.** It begins anew when that list changes.

**Test.** None in the project: the script that showed it was run again.

**Cost.** None.
