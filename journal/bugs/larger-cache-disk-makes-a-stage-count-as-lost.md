# A larger cache disk made a stage count as lost

**Found by** an independent test of the operator's tools.

**Seen.** Jobs failed, and the user was told to remove a stage whose bytes were intact.

**Cause.** A gateway opened only the folders that its settings named.

**Fix.** It notes its folders, and goes on reading an earlier one that keeps anything. That takes nothing new.

**Test.** `a_stages_only_copy_is_not_left_behind_by_a_new_host_or_a_new_cache_folder`.

**Cost.** The earlier folder's room is freed only as its stages are removed.
