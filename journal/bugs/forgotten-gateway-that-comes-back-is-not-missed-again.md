# A forgotten gateway that came back was not missed again

**Found by** the outside test of clients' requests under faults.

**Seen** A frozen gateway was forgotten, and went on without a restart. When it was down again, a glob exited 0 on half of the survey.

**Cause** A gateway announced its exports only as it started.

**Fix** It announces them every five seconds. The log grows only if they are news.

**Test** `site/holders.rs`, `a_gateway_that_was_forgotten_while_it_was_frozen_is_missed_again`.

**Cost** One small request from each gateway with exports, every five seconds. One that is back for less than that is still not missed.
