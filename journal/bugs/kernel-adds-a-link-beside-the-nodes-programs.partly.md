# A kernel had a private folder shown, by a link beside the node's programs

**Found by** the outside test of the operator's tools.

**Seen.** The node's `PATH` had `project/env/bin`, and `project` was `writable`. A kernel made `env/libexec` a link to a private folder of the node's
account, and the next kernel read it.

**Cause.** Each sandbox followed the links on the way to what it shows. Only names that existed were guarded, so a kernel could supply a missing one:
a part of an installation, a `pyvenv.cfg`, or a path that the site lists.

**Fix.** A link in a `writable` folder gives no new right, unless it leads to an export. Remembering which links the operator made would not do, since
kernels on other nodes share the folder. A `pyvenv.cfg` there can name only the `bin` of a Python, outside the exports and all that is hidden.
What is read-only within a writable folder is mounted through handles, so a link that comes meanwhile leads nowhere.

**Not fixed.** A kernel can still have the `bin`, `lib` and `include` of another Python shown.
To ignore such a `pyvenv.cfg` would break every virtual environment in a writable folder.

**Test.** `a_link_that_a_program_could_have_made_shows_nothing_more` in `crates/runtime/executor/tests/kernels.rs`, and
`a_kernel_in_a_writable_folder_changes_neither_an_exports_rules_nor_what_the_next_one_sees` in `testing/system/tests/operator/users.rs`.

**Cost.** A site that lists a link in a `writable` folder, or has one on its `PATH`, must list its target too.
