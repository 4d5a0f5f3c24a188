# A barred user read headers through errors

**Found by** the outside test of security.

**Seen.** `--split su:gx` on a closed survey was refused with values from its headers.

**Cause.** The gateway returned the scan's error before it looked at the export's rules.

**Fix.** When a scan fails, the gateway lists the files without reading them, and tells the reason only to a user whom their rules
admit.

**Test.** `a_user_who_may_not_read_a_file_is_not_told_why_it_cannot_be_divided` in `testing/system/tests/site/rules.rs`.

**Cost.** A scan that fails is followed by a second listing.
