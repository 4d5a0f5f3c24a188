# A break for the fixes

**The problem.** 0.5.0 promised that the next release would work beside it. But the fixes of its losses change what messages mean: a store host can be leaving, a copy can be unknown, a receipt names its input.
A daemon of 0.5 that dropped those fields would go on losing data, in a consortium that its operators believe mended.

| option | why, or why not |
| --- | --- |
| Gate each fix on the consortium's version | Not built. Every fix would keep its bug beside it, to run until `upgrade finish`, and each pair would need tests. |
| Keep the number 0.5 | Unlike builds would accept each other and misread messages. |
| **0.6 talks to no earlier release, and reads all that they stored** | Chosen. It costs one stop of all daemons, and the jobs that are open then. |

`packaging/schemas/0.5.0` has the layouts that 0.5.0 leaves on disk, recorded from its own code. A real consortium of that release is upgraded in the tests, with results, a stage, kept outputs and a checkpoint.

## The work after 0.5 that did not land

Its commits, which ended at c80a2a60, were lost, and only their tree was left. That is now the one commit ba894a9f, which is in the history with none of its tree.
It has object stores and Zarr, a sum and a `concat` in one job, speed work and a shorter manual. Its fixes are brought forward one at a time, and the scripts of its open bugs are in `testing/known-bugs`.
