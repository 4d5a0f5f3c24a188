# `fetch` failed or was wrong for a hard link to an input

**Found by** the outside test of the shared folder.

**Seen.** After `ln input run/input`, a fetch into an empty folder stopped for good, and one into another case's folder linked that case's input.

**Cause.** The result described the new name as a link to an unchanged path, whose bytes it did not hold.

**Fix.** The result holds the file under its new name, and says which file it began as. The job's own folder gets a link, and any other the bytes. With an earlier result, a fetch names the link that it leaves out, and goes on.

**Test.** `a_fetch_gives_a_linked_input_and_removes_only_copies` in `testing/system/tests/mpi/origin.rs`.

**Cost.** The linked input's bytes are now stored with the result.
