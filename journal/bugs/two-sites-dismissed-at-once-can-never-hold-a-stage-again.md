# Two holders that were dismissed at once could never hold a stage again

**Found by** an independent test of the operator's tools.

**Seen.** Both commands hung, and new stages failed at both sites.

**Cause.** Each looked before either had marked its gateways, and a mark could not be taken back.

**Fix.** A site's dismissal is refused if all the other holders are leaving too. A dismissal that fails or is interrupted takes its marks back, and any other that relied on them then fails.

**Test.** `a_dismissed_holder_is_replaced_and_two_cannot_leave_together`. Whether the two commands meet in it is a matter of timing.

**Cost.** Both commands may be refused.
