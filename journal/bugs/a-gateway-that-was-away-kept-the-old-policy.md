# A gateway that was away kept the old policy

**Seen** A gateway was down during an edit, and then led while its partners were down. It let in the users whom the edit had barred.

**Cause** The log knew only that the site had a policy, and any copy passed for it.

**Fix** The log has each policy's last edition, and an earlier copy counts as none: nobody runs until a partner returns or the file is edited.
To put the text in the log would spare that wait, but a policy names commands, and other sites' replicas must not be able to supply those.

**Test** `a_gateway_that_has_missed_an_edit_of_the_policy_lets_nobody_run`, in the simulator's `slots/policies.rs`.

**Cost** One entry in the log for each edit. An edit that no scheduler heard of before its gateways stopped is still missed.
