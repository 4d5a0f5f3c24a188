# A resume or a repair after the upgrade mixed in work of 0.5

**Found by** an independent test of the operator's tools.

**Seen.** Release 0.5 gave a kernel other arguments. A job that was resumed under 0.6, or whose lost outputs were computed again, had chunks of both.

**Cause.** The old partials and outputs still open, and nothing marked them.

**Fix.** The takeover discredits every job's work. No resume or series takes it over, and a repair computes all outputs.

**Test.** `no_work_of_release_0_5_is_taken_over`.

**Cost.** The first night of a series after the upgrade computes everything.

**Also seen** by `repair-after-the-upgrade-mixes-outputs-of-two-releases`, which now holds. Lost outputs of 0.5 are computed again by 0.6 and read beside the old ones, though the releases may give different bytes.
