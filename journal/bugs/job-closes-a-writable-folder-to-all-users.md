# A job closed a `writable` folder to all users

**Found by** an independent test of the guards' fixes, which had brought it.

**Seen.** A kernel left a file of rules there, which stopped another user's kernel and hid the folder from her.

**Cause.** The search of a `readable` folder or an export also took the rules of a `writable` one within it.

**Fix.** Rules count only where the nearest listed folder is read-only.

**Test.** `a_new_closed_folder_stops_no_rank_and_rules_in_a_writable_one_close_nothing`, in `testing/system/tests/site/covers.rs`.

**Cost.** None.
