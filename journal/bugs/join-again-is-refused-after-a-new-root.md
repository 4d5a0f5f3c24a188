# Members who had missed a new root could not be invited again

**Found by** the outside test of the operator's tools.

**Seen** `join --again` and `up` said that the home was of another consortium.

**Cause** They compared the home's root with the invitation's.

**Fix** It is the same consortium also if both know one gateway by the same key.

**Test** `keys::a_user_who_has_missed_a_new_root_can_be_invited_again`.

**Cost** None.
