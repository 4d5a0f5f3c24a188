# Installations were matched by their order on the `PATH`

**Found by** an independent test of what kernels read.

**Seen.** Where another package had a file of the same name, an old or a missing setting counted, or an equal site was left out.
Nor were a prefix's `etc` and `share` listed, an empty file, a disabled program or a missing plug-in noticed, or the data of a package that brings `mpiexec`.

**Cause.** A file's name in the register was its path below the first prefix that has one, and that is another package at another site.

**Fix.** Once kernels have run a program from a prefix, its files are named by that program, and each site looks below the prefix that it has for that one.
A look also tells an empty file and a disabled program from others, and only the loader's misses of a library are passed over.
The `etc` of a prefix with `mpiexec` is still the site's own.

**Test.** `a_prefix_is_known_by_its_program_whatever_other_packages_have` in `jobs/prefixes.rs`.

**Cost.** None.
