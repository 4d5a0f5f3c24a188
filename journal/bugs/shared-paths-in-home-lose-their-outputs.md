# Shared paths in the home lost their outputs without a word

**Found by** the outside test of the shared folder.

**Seen.** With `--share ~/results`, `rm -rf ~/results; mkdir ~/results` replaced the link in the rank's home, and all outputs vanished with exit 0.

**Cause.** The search for files that would be lost skipped the link's path, whatever was there by the end.

**Fix.** It skips the path only while the link is there. Anything in its place fails the job and is named, also under a name with a dot. Those files do not come back.

**Test.** `what_takes_the_place_of_a_share_in_the_ranks_home_is_named` in `testing/system/tests/mpi/origin.rs`.

**Cost.** None.
