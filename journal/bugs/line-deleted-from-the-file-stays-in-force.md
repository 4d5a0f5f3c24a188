# A line that was deleted from the consortium's file stayed in force

**Found by** the outside test of the operator's tools.

**Seen** A folder was still exported after its line had been deleted, and `up` given the new secret.

**Cause** A secret's settings were only ever laid over the host's.

**Fix** A home notes which settings its last secret gave it, and those that the next lacks go back to their defaults. A home from before this fix has no such note until its next `up`.

**Test** `operator/setup.rs`, `a_line_that_is_deleted_from_the_file_goes_back_to_its_default`.

**Cost** One more small file in a home.
