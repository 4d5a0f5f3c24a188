# A local job failed if its input got a `chmod`

**Found by** an independent test of the clients.

**Seen.** Exit 1, "it has changed while it was being read".

**Cause.** It went by the stamp alone.

**Fix.** A file with its old length and date is judged by its bytes. An attempt during which a broadcast file was touched is repeated.

**Test.** `no_change_is_mixed_in_though_it_is_undone_and_a_chmod_fails_nothing`.

**Cost.** Broadcast files are hashed as a local job begins.
