# What the fixes of 0.6 cost

`night --shrink 20 --thin 10` ran on an idle machine, in turn with 0.5.0. Every cell was right.

| commit | floors |
| --- | --- |
| f110f994, which is 0.5.0 | 1.083, 1.063, 1.066 |
| a5b44a88 | 1.067, 1.071, 1.068 |
| f110f994, in turn with the next | 1.087, 1.063, 1.064 |
| 3a2b50ba | 1.068, 1.066, 1.066 |

At a5b44a88, one run of `bad-night` took 1.177 floors and one of `ring` 1.090. Neither ran in turn with 0.5.0.

In turn with 0.5.0, `bad-night` took 1.164, 1.146 and 1.167 floors at 57f6723f, against 1.198, 1.192 and 1.165.

An independent test of b86a05a7 found locks and syncs after a node's own appends 2.6 to 5.5 times as slow as before, on a busy machine.
A tiny job, the closing check and the later fixes have not been timed. Each bug's page says what else its fix does.
