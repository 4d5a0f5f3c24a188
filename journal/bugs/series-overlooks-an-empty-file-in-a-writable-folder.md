# A series overlooks an empty file in a writable folder

**Seen** by an independent search. A kernel applied statics once `statics.ready` existed, and `--incremental` reused the work from before, with exit 0.

**Cause.** Where kernels may write, an empty file or a folder was entered as nothing, on the guess that it is a lock or a signal. That guess decided a result.

**Fix.** It is entered as what it is. Work is reused only while the mark is still there, or still absent. A kernel under which a mark comes or goes is not reused at all.

**A wrong turn.** At first such a job was marked as unconfirmable as a whole, so a retry under its `--id` was refused once it had ended. An MPI program that restarts depends on that retry.
A mark now has a rule of its own, which bars reuse and not attaching.

**Cost.** Two tests of `resume` had relied on the guess: every chunk looked at the gate, though only one waited for it. Now only that chunk looks.

**Test.** `work_is_not_reused_once_a_mark_in_a_writable_folder_has_come_or_gone`.
