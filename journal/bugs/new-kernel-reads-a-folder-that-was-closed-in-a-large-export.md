# A new kernel read a folder that was closed in a large export

**Found by** an independent test of the guards' fixes.

**Seen.** In an export of 40,000 folders, a job that began ten seconds after its user was barred from a deep one read it.

**Cause.** A job's start looked for changes only in the uppermost 2,000 folders.

**Fix.** It looks at all.

**Test.** `a_kernel_finds_no_deep_key_and_no_closed_folder_and_supplies_no_missing_export`.

**Cost.** Each job's start on a node takes two `stat` calls for every folder that the node shows. An operator names what is too large in `unsearched`.
