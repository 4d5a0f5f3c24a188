# A policy did not reach a leader whose disk was full

**Found by** an independent test of the guards.

**Seen** The operator barred a user on the other gateway. `site policy` showed the new rules, and her job ran.

**Cause** A gateway wrote its partner's policy over `policy.toml` before it obeyed it, and gave up if that failed.

**Fix** It obeys first, and tries each second to write both files. Until then it remembers the superseded text, which is therefore no edit.

**Test** `a_partners_policy_is_obeyed_while_it_cannot_be_written_and_is_saved_later` in `gateway/site/policy_file.rs`.

**Cost** One failing write a second while the disk is full.
