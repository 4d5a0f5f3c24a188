# Files made in a folder that the job then moved lost its group

**Found by** the outside test of the clients.

**Seen.** They came back with the user's own group.

**Cause.** The delivery looked for the folder at its new path before it was there, and gave it its setgid bit only after all that is in it was made.

**Fix.** It looks at the old path, for the default access list too, and sets the bit first. A folder that was made early for the copy of a log gets the group too, and so does that copy.

**Test.** The end of the test of default access lists in `testing/system/tests/mpi/deliveries.rs`.

**Cost.** None.
