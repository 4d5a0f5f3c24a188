# A replaced output with an access list became writable to its group

**Found by** the review of the clients' fixes.

**Seen** A private file to which one other user could write came back with mode 0660 and no list.

**Cause** With a list, the mode's group bits are only its mask, and they were copied without it.

**Fix** The list is copied too. Where it cannot be, the group gets no more than everybody had.

**Test** `an_output_keeps_the_access_list_of_the_file_that_it_replaces` in `crates/api/client/src/output.rs`.

**Cost** None.
