# A chunk crosses again for an attempt that never starts

**Found by** two tests of the caches and of thin links, which failed now and then on busy machines and were set aside.

**Seen.** A chunk that ran a little late crossed the links a second time, and often ended before any second attempt began. Over a thin link that came to more than 1.1 copies of a survey.

**Cause.** A gateway lets go of a chunk as soon as its node has it, and a second attempt needs its input before it can have a slot.

**Fix.** None stands. One was built and undone: the gateway kept the inputs of running chunks while all that the job had left at the site would fill no more than a quarter of its buffer. Both tests then passed 40 times under load. But it brought two faults:

- An `--intermediate` job hung if an output needed the room of its own chunk's input. Room was reckoned by the mean chunk, so seven files of 1 MB and one of 70 MB hung on a gateway of 104 MB.
- `an_overestimated_cost_does_not_spread_to_the_next_job` took 1.556 floors, against 1.464 without it and a bound of 1.55. Nine other seeds did not change.

The first needs only that such jobs keep nothing. Why the second happens is not known.

| not chosen | why |
| --- | --- |
| Fetch only once a slot is free | The first attempt can still end meanwhile, and the second starts later. |
| Keep every running chunk | With large chunks that takes the room of those that are read ahead. |
| Have one node read from the other | The late node may be the one that has hung. |

**Test.** The three scripts `testing/known-bugs/known/chunk-crosses-*`, which are expected to fail. Only the one in Python shows it every time. The script of the hang, `intermediate-output-waits-for-ever-for-the-room-of-its-own-chunks-input`, is gone with the fix that caused it.

**Cost.** None.
