# `--nodes` hangs with a library named `libmpi*`

**Found by** the outside test of MPI.

**Seen.** A `--nodes` job on the nodes' MPICH brought `libmpiutils.so`, which is no MPI. Sooner or later a chunk hung in `MPI_Finalize`.

**Cause.** Software that may hold an MPI runs without the library that keeps MPICH from hanging there, and any name that began with `libmpi` counted.

**Fix.** A name counts only if it goes on with `ch`, or with no letter. Software that really brings MPICH is [another bug](node-set-that-may-bring-its-own-mpich-is-not-guarded.partly.md).

**Test.** `a_library_whose_name_only_begins_like_an_mpis_is_none`.

**Cost.** None.
