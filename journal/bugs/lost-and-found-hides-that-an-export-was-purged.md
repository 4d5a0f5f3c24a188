# `lost+found` hid that an export had been purged

**Found by** an independent test of the operator's tools.

**Seen.** An export at the top of a disk never counted as emptied.

**Cause.** A folder that cannot be read counted as a file.

**Fix.** The disk's own folder is passed over.

**Test.** `an_export_has_lost_its_files_if_only_the_disks_own_folder_is_left`.

**Cost.** None.
