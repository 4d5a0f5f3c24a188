# `submit` wiped the files that a module prepares as it is imported

**Found by** an independent test of the clients.

**Seen.** A saved model was deleted, and a table cut back to its heading.

**Cause.** Trial imports ran among the user's files with no protection.

**Fix.** Each can write only to its temporary folder (`_read_only.py`): by Landlock, and by an audit hook. Modules that then fail are imported once more with an empty `HOME` of their own, as a node has. One that must write elsewhere is refused by name if it is used. `open` writes a private file in place of any other, since refusing it failed modules that only start a log. A process that a module starts in a kernel of `local=True` is started from a thread that Landlock binds. Without Landlock a module may start none.

Compiled code was left free in a local kernel, and without Landlock. Now a seccomp filter also answers each call by which a trial import would change a file (`sandbox/read_only.rs`).
It needs no Landlock, and tells what it has refused. If that could have destroyed a file outside the temporary folders, or was a draft beside one, a local kernel is bound by Landlock for its whole life, or without Landlock the local job is refused.
Two other ways were weighed and not built. To import in a bound thread would break what belongs to the main one, such as signal handlers and SQLite connections. To bind every local kernel would stop functions that write to the user's folders.

**What is left.** A machine with neither Landlock nor seccomp's notices (before Linux 5.9) has no means to bind compiled code. A local kernel is not bound if compiled code writes only in it and not in the trial, as by a variable that the trial lacks.

**Test.** `test_a_submission_spares_the_files_that_a_module_prepares_as_it_is_imported` and `test_a_local_kernel_s_import_spares_the_user_s_files` in `crates/api/python/tests/test_exactness.py`. `test_compiled_code_spares_the_user_s_files_without_landlock` is beside them.

**Cost.** Two more imports, in turn, if a module fails in the others. Not measured. A local function cannot write outside its own folders if a module opens a database for writing as it is imported.

Independent tests found these too, in the same code or in earlier forms of this fix. The script of each held afterwards, and is deleted. Not all have a case in the tests above.

- `python-local-kernel-cannot-write-its-log-if-an-import-runs-a-command-that-writes-to-tmp`: A local function cannot write to your folders if a module's import has a command write in /tmp, or has compiled code remove a file that is not there.
- `python-local-kernels-import-replaces-a-file-that-compiled-code-saves-by-a-rename`: Under local=True, compiled code that saves a file by mkstemp and rename as your module is imported still replaces it.
