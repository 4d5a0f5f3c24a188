# Saving stood still while a rank was far ahead

**Found by** the review of the checkpoints' fix.

**Seen.** With one rank over 32 checkpoints ahead of another, saving stood at checkpoint 31 until the slower rank reached 66.

**Cause.** A rank that has no room and does not wait kept its first 31 unsaved checkpoints and its latest, and none between.

**Fix.** It drops the odd numbers first, then every second of the rest, and so on. All ranks thus keep the same ones, evenly spread.

**Test.** `saving_goes_on_while_one_rank_is_far_behind_another` in `testing/system/tests/mpi/checkpoints.rs`.

**Cost.** Ranks that are 64 apart have about every second checkpoint saved. At 6ee5efc3 any could be, because the faster rank waited, for ever if the slower one needed it.
