# A site's dismissal was refused during an election

**Found by** `a_reserve_that_has_no_room_is_passed_over`, which failed once in `make test`.

**Seen:** Just after another site's gateway had restarted, `dismiss d` said that d may have a stage's last copy, since no replica led.

**Cause:** That gateway stood before the leading replica. `dismiss` counted the stages once, where `invite` tried for 30 s.

**Fix:** Both use the same patient count.

**Test:** The same, in `testing/system/tests/operator/stages.rs`. It meets the election only if it restarts that one gateway.

**Cost:** With no scheduler at all, the refusal comes after 30 s.
