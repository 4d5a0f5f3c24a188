# A local kernel could not write if its module asked Git for a version

**Found by** an independent test of the fixes.

**Seen.** After `git describe --dirty` at a module's import, a local function got `EACCES` in the user's folders.

**Cause.** Git's lock on its index was taken for a draft of one of the user's files.

**Fix.** Files in `.git` are left out.

**Test.** No test of the project. The script showed it before the fix, and held after it.

**Cost.** None.
