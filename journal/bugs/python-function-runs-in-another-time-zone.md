# A Python function ran in another time zone

**Found by** an independent test of the clients.

**Seen.** A date's seconds were an hour off.

**Cause.** The C library reads `TZ`, where no guard sees it.

**Fix.** `TZ` is sent if the program has it.

**Test.** `test_a_program` with "the time zone" in `crates/api/python/tests/test_exactness.py`.

**Cost.** None. Without `TZ`, a kernel has its node's zone.
