# Lost outputs were made again with a file that had been missing

**Found by** an independent test of chains.

**Seen** Eight outputs were without a table, and four with it.

**Cause** As for [an upgraded program](lost-outputs-are-made-again-with-another-installed-version.md).

**Fix** The same. A kept job also keeps its listings of folders and its client's versions.

**Test** `kept_outputs_never_mix_two_versions_of_their_program`, in `testing/system/tests/jobs/chains/repairs.rs`.

**Cost** Those stay in the catalog until the job is removed.
