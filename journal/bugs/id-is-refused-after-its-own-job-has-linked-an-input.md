# `mpirun --id` was refused after its job had linked an input

**Found by** an independent test of the changes to the MPI folder.

**Seen.** `mpirun --id` is refused at once if its job read a file by one name and linked another of that file's names.

**Cause.** The delivery's new link moved the input's stamp.

**Fix.** The origins of links are excused too.

**Test.** Its script now holds. The project has no test of its own yet.

**Cost.** Not measured.
