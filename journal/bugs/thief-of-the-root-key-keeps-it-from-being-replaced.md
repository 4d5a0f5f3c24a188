# A thief of the root key kept it from being replaced

**Found by** the outside test of the operator's tools.

**Seen** He dismissed made-up gateways every few seconds. Every `up --new-root` was refused, and left its gateway stopped.

**Cause** The refusal of a new root that lacks a dismissal could not be overruled, and came after the daemon was stopped.

**Fix** The check comes first, and `up --abandon-changes` overrules it. The fix cannot do without an option, since only the operator knows whose the orders were.

**Test** `keys::what_the_old_root_orders_after_the_new_one_is_made_is_not_forgotten`.

**Cost** One more option.
