# Which number is the step

## The problem

A cut is made just before the next restart file is begun. A new name counted as the next if it differed from a finished one only in its numbers.
A program that writes `restart.STEP.1` and `restart.STEP.2` was therefore also cut between the two, read the latest of each after a fault, and exited with 0 and another answer.

## Options

| option | why not |
| --- | --- |
| Learn from the names which number varies more slowly. | At `restart.1.2` nothing is known yet, and that cut may be the one that is used. `0.5, 0.7, 1.0` is the same evidence and needs the opposite decision. |
| Demand a collective call between steps. | Programs gather each part before they write it, and scripts make no calls. |
| After a restart, demand that the name which fired the cut is written again. | A program that saves by the wall clock picks other numbers, so a fault would fail a right job. |
| Never cut at a new name unless the pattern marks the step. | `'restart.*'` is the usual pattern, and would stop taking checkpoints. |
| **The pattern says it.** | Chosen. |

A pattern that leaves one number open says that this is the step, as it always has. One that leaves several says nothing: no cut is made between such names, and the job's log asks for `{step}`.
A fault then costs more time, and never the answer. If the mark can be read in several ways, two names are of different steps only if every reading differs.

Merely not cutting at the new name was not enough. The program goes on to remove the older files, and a removal fires a cut too: just after a restart file, which is
[the instant that loses output](a-restart-is-a-crash.md). So while a rank's finished files may be of several steps, a removal abandons the round.

Nor was it enough to judge each kind of name by itself. An independent test wrote `restart.N.h5` and then `restart.N.dat`: the first had two open numbers and began nothing, so the second fired in mid-step.
Now one such name in a round keeps all new names from firing. And the digit of `.h5` and three other endings is no number.

With the mark, writing over a finished file begins nothing either, since its name still says the same step. That mends programs that reopen an HDF5 file for each field.

A user who gives `'part*'` for `part0` and `part1` still gets one cut between them, in the first step only, as a crash there would leave them.

## Tests

`a_new_name_begins_a_step_only_if…` in `core/folder` has a table of ways of naming, and `the_numbered_parts_of_a_step…` kills a real job.
