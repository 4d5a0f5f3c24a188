# `mkdir` of a moved folder failed with `ESTALE`

**Found by** the outside test of the shared folder.

**Seen.** A rank made sure that a folder existed which another node had just moved there, and got `ESTALE` in place of `EEXIST`.

**Cause.** Linux cannot move its entry of a folder while another process is changing the old parent. It repeats most calls then, but
not those that make a name.

**Fix.** The preloaded library repeats `mkdir`, `symlink` and `link` once after `ESTALE`. A program that lacks the library, as a static
one does, still fails: the mount cannot tell which call a lookup is for.

**Test.** The habit `making_sure_while_busy` in `testing/system/tests/folder`.

**Cost.** None.
