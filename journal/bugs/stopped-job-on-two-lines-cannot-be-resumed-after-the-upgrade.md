# A stopped job on two lines could not be resumed after the upgrade

**Found by** the outside test of the core.

**Seen.** `resume` refused a job whose two files number their cdps alike, and advised a `--split` that it does not take.

**Cause.** The new check for a gather in two files was also applied to jobs that had been accepted before it.

**Fix.** If the files that have not changed since the submission show such a gather, the job goes on as it began, and the command
line warns. One that a repair has made is refused, with advice that can be followed.

**Test.** `files_that_number_their_gathers_alike_are_refused_only_if_a_repair_has_made_them_so` in
`crates/api/client/src/resume.rs`.

**Cost.** Such an old job is still refused if one of its only two lines has been repaired. Python and C do not pass the warning
on.
