# `submit` wiped the files that a module prepares as it is imported

**Found by** an independent test of the clients.

**Seen.** A saved model was deleted, and a table cut back to its heading.

**Cause.** Trial imports ran among the user's files with no protection.

**Fix.** Each can write only to its temporary folder (`_read_only.py`): by Landlock, and by an audit hook. Modules that then fail are imported once more with an empty `HOME` of their own, as a node has. One that must write elsewhere is refused by name if it is used. `open` writes a private file in place of any other, since refusing it failed modules that only start a log. A process that a module starts in a kernel of `local=True` is started from a thread that Landlock binds. Without Landlock a module may start none.

**What is left.** Compiled code is not bound on a machine without Landlock. In a local kernel it is not either, which matters only if the module hides the error that its trial import met.

**Test.** `test_a_submission_spares_the_files_that_a_module_prepares_as_it_is_imported` and `test_a_local_kernel_s_import_spares_the_user_s_files` in `crates/api/python/tests/test_exactness.py`. A machine without Landlock has no test.

**Cost.** Two more imports, in turn, if a module fails in the others. Not measured.
