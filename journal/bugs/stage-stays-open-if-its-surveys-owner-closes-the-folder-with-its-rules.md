# A stage stayed open if its survey's folder was closed to the daemons

**Found by** an independent test of the operator's tools.

**Seen.** The owner wrote `users = []` in the folder and took away the daemons' right to enter it. The survey was refused, and its stage was not.

**Cause.** A folder that could not be entered was taken for a disk that is down, so the last rules held.

**Fix.** If no host may enter the folder, readers are refused, as for a file of rules with a mistake. Nothing is cleared.

**Test.** `a_folder_that_may_not_be_entered_may_have_rules`.

**Cost.** A stage is closed while its survey's folder is, even if that has no rules.
