# An output replaced a model that a removed job had read

**Found by** an independent test of the last fixes.

**Seen.** `fetch -o` replaced a file that a removed job of the chain had read without naming it, and the input of the 65th removed job.

**Cause.** A job inherited only what its removed sources' commands named, and silently dropped all beyond 64 of a kind.

**Fix.** It also inherits all that their kernels opened. Beyond 64 paths, the fullest folders stand for their files, and the root stands for a list of inputs that has no room.
A file in such a folder is refused if it is older than the last of those jobs, so a loop can still replace its own output.
A folder also stands for a name that is not UTF-8. A first version kept that name, which the replicas could not encode, and they crashed.

**Test.** `an_output_spares_what_removed_jobs_have_read_however_much_that_is` in `jobs/own_files.rs`.

**Cost.** About 64 more paths in the status of a job whose source was removed. An old output in such a folder must be removed by hand.
