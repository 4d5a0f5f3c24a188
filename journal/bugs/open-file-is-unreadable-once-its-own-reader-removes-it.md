# An open file was unreadable once its own reader had removed it

**Found by** the outside test of the shared folder.

**Seen.** `{ rm f; sort >f; } <f` got ESTALE and left the user's file empty, if it had over 256 stretches or another node had written it.

**Cause.** A site forgets a removed file's layout, and only a node that has the file open holds its own pieces back.

**Fix.** Before a node removes or replaces the last name of a file that it has open for reading, it learns the whole layout, and copies the bytes that other nodes hold. The copy goes when the file is closed.

**Test.** The habit `consuming` of `programs_leave_the_same_files_as_on_one_machine` in `testing/system/tests/folder`.

**Cost.** Each removal and each rename asks the site's gateway once more. To remove an open file waits for other nodes' bytes of it, which then count as this node's scratch.
