# A revoked invitation made a member for good at a restored gateway

**Found by** an independent test of the operator's tools.

**Seen.** Its holder still ran jobs after every gateway had heard of the revocation.

**Cause.** A member was dated by her joining, which was later than the revocation. The invitation's date was forgotten.

**Fix.** The gateway's record keeps that date, and whoever has both the record and the revocation takes her for revoked.

**Test.** `a_revoked_invitation_makes_no_lasting_member_at_a_gateway_that_had_not_heard`, in `testing/system/tests/operator/names.rs`.

**Cost.** About 60 bytes for each member in a gateway's record. Revocations go by name, so a rightful holder who joined in between must be invited again. A gateway that has not heard still serves her until it does.
