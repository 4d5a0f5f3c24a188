# An input read what the site hid

**Found by** the outside test of the operator's tools.

**Seen.** A kernel could not open a file that `hidden` listed, but `--input` and `--broadcast` delivered it.

**Cause.** Only sandboxes and the server of ranks' files asked `hidden`.

**Fix.** Listing, dividing, hashing and reading an input ask it too. The server of ranks' files also knows a listed path that was missing when it started.

**Limits.** Each host obeys its own list, so every host that exports the folder must have it. The site's `node` settings reach gateways and nodes alike.

**Test.** `what_a_host_hides_is_no_input_unless_it_is_exported_itself` in `crates/runtime/storage/tests/withheld.rs`, and
`a_host_has_no_say_about_a_file_that_it_sees_but_does_not_export` in `crates/runtime/daemon/src/reading/open_range.rs`.

**Cost.** A glob that matches a hidden file is refused. Each read looks up the hidden paths.
