# Rank 0, which wrote before each barrier, was paired with another step

**Found by** the outside test of the clients.

**Seen.** Rank 1 wrote after each barrier, and rank 0 was idle at its first step. A restarted job exited with 0 and gave 66 for 71.

**Cause**, **Fix**, **Test** and **Cost** are those of [the idle first step](rank-that-is-idle-at-its-first-step-resumes-from-another.partly.md), and so is what is left. This program's checkpoints are now skipped.
