# A job of 0.3 could not be attached to after the upgrade

**Found by** the outside test of the operator's tools.

**Seen.** The same command on untouched input was told that an input file had changed.

**Cause.** Files' stamps are made in another way since 0.3, and the scheduler compares those.

**Fix.** If the id is that of an earlier build's job which is done, the client compares the files' paths and bytes, and asks again
with that job's stamps. Where the bytes cannot be compared, the refusal says that the upgrade may be the cause.

**Test.** `results_owners_members_and_revocations_survive_the_break` in `testing/system/tests/operator/from_0_3.rs`.

**Cost.** Such a retry reads its input twice.
