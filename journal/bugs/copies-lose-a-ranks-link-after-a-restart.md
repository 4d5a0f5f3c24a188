# A restart hid a conflict between links

**Found by** the review of the fixes to the shared folder.

**Seen** Under `--no-shared-folder`, one rank's link replaced another's after a restart, with exit 0.

**Cause** Only regular files were marked as another rank's.

**Fix** Links are marked too.

**Test** Only the review's script, by hand.

**Cost** None.
