# Rows that were appended through `fdopen` were torn by another rank's lock

**Found by** an independent test of the locks.

**Seen.** About 40 of 20,000 rows from two nodes were torn.

**Cause.** Write-only descriptors had been moved into Linux's cache, which splits a write at a page's end. `fdopen` adds `O_APPEND` after the open, and a lock published between the parts.

**Fix.** On several nodes they bypass the cache again, from Linux 6.6 on.

**Test.** The habit `beside_locks` of `any_lock_guards_any_file_however_it_ends` in `testing/system/tests/folder`.

**Cost.** None.
