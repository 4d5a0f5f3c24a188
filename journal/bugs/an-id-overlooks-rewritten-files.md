# `mpirun --id` overlooked rewritten files, and new ones beside a Python script

**Found by** reading the limits that were left, and by an independent test of MPI jobs.

| after the job, the user | the same command then | now it is refused, because |
| --- | --- | --- |
| changed a file that the job had rewritten | attached, moved the user's file aside for the job's, and reported a conflict | each path that the job changed must be as it found it, or as it left it |
| put a data file in a folder whose listing seemed Python's search | attached, with exit 0 | every listing counts in full |
| edited a module whose bytecode the ranks had loaded | attached, with exit 0 | all that ranks have found by name counts |

**The price.** A script of two jobs cannot simply be run again if the second wrote the first's files, or wrote into a folder that the first listed, as Python does its script's.
The refusal names the file, and `gridspan wait`, which still gives the first job's outcome.

| not chosen | why |
| --- | --- |
| A better guess at Python's search | A program can make the same calls in the same order. |
| Compare only rewritten files that were read | A solver looks for its restart file, finds none, and writes one. The folder's log cannot tell that from a plain `open`. |
| Excuse what a later job wrote | It may be the first job's new input. |

**A wrong guess:** that the job's marker says whether its files have been delivered. The attaching command makes the marker anew. Its state folder is the sign: while that is there, the delivery judges these paths, and reports a conflict.
An output that was only deleted is delivered again, as before.

**Tests** `an_id_does_not_attach_once…` in `testing/system/tests/mpi/files.rs`.
