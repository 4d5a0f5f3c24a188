# A damaged chunk in one cache folder hid a stage's sound copy in another

**Found by** an independent test of the stores.

**Seen.** `status` counted a whole copy, and its reader waited for ever.

**Cause.** A check goes by the stage's key, and found the sound copy. A read goes by the digest, and took the first folder that had it.

**Fix.** If several folders have the object, one that is damaged is passed over.

**Test.** `a_damaged_copy_in_one_cache_folder_does_not_hide_a_stage_in_another`.

**Cost.** An object that two of a host's folders have is read twice.
