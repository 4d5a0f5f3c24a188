# A folder's default access list undid a rank's `chmod`

**Found by** the outside test of the clients.

**Seen** A file that a rank had set to 640 came back as 664.

**Cause** A mode equal to what the `umask` leaves was taken for one that nobody had chosen. The fix that made new files follow their folder's rules had caused it.

**Fix** The folder notes each `chmod`, and such a mode stays.

**Test** `deliveries::files_come_home…`.

**Cost** An inode and a change have one more field. Under `--no-shared-folder` every mode counts as chosen, so a default list widens none.
