# The cross-check let wrong outputs through, and stopped sound jobs

**Found by** outside tests: the 13 scripts of group 5.

**Seen** Rows were missing with exit 0, or a sound job hung or failed.

**Cause** It inferred from times and lengths whether a host had done its work.

**Fix** It is deleted. [An attempt is judged by itself](../an-attempt-is-judged-by-itself.md) says how each script ended.

**Test** `testing/system/tests/jobs/odd_sites.rs`, and `testing/simulator/src/slots/verify.rs`.

**Cost** A kernel that rightly writes nothing needs `--allow-empty`. One that writes well-formed rubbish is caught only by `--check` or `--verify`.
