# Ctrl-C returned only scraps of a file that the ranks had changed

**Found by** the review of the fixes to the shared folder.

**Seen** A file that was updated in place stayed old.

**Cause** `mpirun` stopped serving the folder while it waited for the cancel.

**Fix** [The same as for its dropped files](ctrl-c-stops-serving-the-folder-and-drops-the-ranks-files.md).

**Test** As there.

**Cost** None.
