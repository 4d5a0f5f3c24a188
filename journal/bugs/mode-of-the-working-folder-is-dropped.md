# A rank's `chmod` of the working folder was dropped

**Found by** the second outside test of the clients.

**Seen.** `chmod 700 .` succeeded, and the folder stayed open to all, with exit code 0.

**Cause.** The list of changes left out the working folder and the shared folders themselves.

**Fix.** It has their modes. The delivery takes away others' rights before any file arrives, and the owner's own at the end. A `fetch` into another folder leaves that folder's mode alone.

**Test.** `the_working_directory_gets_its_mode_and_may_be_write_protected` in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** An earlier build's command ignores the working folder's mode, and names a share's as left alone, with exit code 5.
