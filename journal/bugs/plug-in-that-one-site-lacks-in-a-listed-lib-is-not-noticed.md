# A plug-in that one site lacked in a listed `lib` was not noticed

**Found by** an independent test of the latest fixes.

**Seen.** That site computed without it.

**Cause.** Of a prefix's top folders only `etc` and `share` were compared by their names.

**Fix.** So are `lib`, `lib64` and `libexec`, if a kernel lists them and runs a program of that prefix.

**Test.** `a_plug_in_that_one_site_lacks_in_a_listed_lib_is_noticed` in `jobs/prefixes.rs`.

**Cost.** A site with other packages in a folder that kernels list is left out, as it is under one prefix.
