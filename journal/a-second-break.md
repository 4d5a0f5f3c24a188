# A second break, at 0.5

**The problem.** Deleting the cross-check removes messages that 0.4 waits for, and a checkpoint that is a cut of the log cannot be paired with one that counts closes.
A rolling upgrade from 0.4 would have kept both mechanisms alive beside their replacements.

| option | cost |
| --- | --- |
| Work beside 0.4 | Keep the cross-check's 1,900 lines and the old checkpoints until 0.6. The fixes that followed 47dffda1 had already needed five tests, and three known bugs, for builds that were mixed. Not built. |
| Change messages under the number 0.4 | Unlike builds would take each other for peers, and misread fields that are known by their places. |
| **Raise the version first, and talk to nobody older** | One stop of all daemons. Unfinished jobs are dropped. |

The version was raised before any contract was begun, so that each could delete what it replaced.

**What is stored still opens.** 0.4.0 had never recorded its layouts, so they were recorded from its own commit: the log, the catalog, manifests, the membership, relocations and an MPI job's saved folder.
`operator/earlier_releases.rs` upgrades real consortia of 0.3.0 and of 0.4.0, fetches their results, and checks that the old replica refuses the disk afterwards and changes nothing.

**Taking over the log.** 0.4 had a flag for "past the break", and an entry that set it. An old log may hold that entry, and it must replay as it did. So the new entry names its version, and the catalog keeps the last one.
A third break needs no new entry.

**A wrong first idea** was to take over whenever the version in force is older than the oldest peer. The simulator's rolling upgrade starts one version back on purpose, so it would have been taken over at once, and tested nothing.

**Tests that went.** Five mixed this build with an earlier one of 0.4, and so did one known bug's script. The sixth, the rolling upgrade, now runs only against this code under the next number, which was a second test before.
