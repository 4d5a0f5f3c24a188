# One user's kernel emptied another's folder in an export

**Found by** the second outside test of the operator's tools.

**Seen.** A kernel kept exchanging a folder `.ssh` in an export with a link to another user's tables. That user's sandbox got an empty
folder over the tables, and her job exited 0 with a wrong result.

**Cause.** The view checked that the key's path was no link, but the mount was made later, by name, and followed links.

**Fix.** What is to be hidden is opened, the handle is checked to be at that very path, and the mount is made on the handle. A key that
has gone is passed over, and anything else that was replaced stops the sandbox. Landlock's rules had the same race, by which an entry
beside a key could be made to open any folder. They too are now made from checked handles.

**Test.** `an_entry_that_is_exchanged_for_a_link_neither_hides_nor_shows_what_the_link_leads_to` in `crates/runtime/executor/tests/kernels.rs`.

**Cost.** None.
