# A damaged record brought back an old policy

**Found by** an independent test of earlier leads.

**Seen** A gateway missed an edit, and came back with a bit flipped in `policy-in-force`. Its old policy replaced the new one on the sound gateway too.

**Cause** A record that could not be read passed for none, so the old `policy.toml` counted as an edit, dated now.

**Fix** Beside such a record the file has edition 0, which every other edition supersedes. The file's own date was not used, since a restore or a copy changes that.

**Test** `a_damaged_record_does_not_make_an_old_policy_the_latest` in `gateway/site/policy_file.rs`.

**Cost** An edit that was made while that gateway was down yields to its partners' policy. The record's evictions are lost unless a partner has them.
