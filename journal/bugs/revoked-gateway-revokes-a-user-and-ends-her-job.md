# A revoked gateway revoked a user, and ended her job

**Found by** the outside test of the operator's tools.

**Seen** A thief started a gateway that had been revoked, and revoked a user with it. The site's replica took that up.

**Cause** A member whose call is refused asks the stranger for news, and took any record with a sound signature. That came with the fix for members who miss a new key.

**Fix** Nothing is taken in that way from a gateway that is known to be revoked or retired.

**Test** `keys::a_member_that_dials_a_revoked_gateway_takes_no_order_from_it`.

**Cost** None.
