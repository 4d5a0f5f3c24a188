# A site's policy, eviction, quotas and expiry

## The problem

Tried as a site's administrator would, 0.3 gave a site no say. Another site's user ran on its nodes, its operator could not stop that, and no log named the user
or the command. One site's four names took 81% of the cores against another's one. Any user could fill the replicas, and revoking that user freed nothing.

## Where a policy is enforced

| | for | against |
| --- | --- | --- |
| At the site's leader | it is the site's own machine | the scheduler hands out a job's first shares before any report, and a leader cannot yet change its mind about a job when the hour changes |
| **In the scheduler, from the site's signed record** | closing a site to one job is the same as draining it, which is well tested, and covers MPI | the site trusts the scheduler, as it already does for everything else |

The limit on cores is kept by the leader, since only it knows what is running. Hours use the site's offset from UTC, which its gateway publishes again when summer time moves it.
An eviction is an entry in the log, so that a new scheduler does not send the job back.

## Shares

A site's claim is that of its best-placed user, as far as that user's jobs can use it. Summing its users' weights would reward making names.
Giving every site a fixed weight would have lost the priorities, and the corrections that make shares exact over time.

On three real sites with six cores, four names at one site had 125 core-seconds in 40 s, and one name at another 117.

## Expiry

Counting time in the log by the leader's clock would let one host expire everything.

| | what happened |
| --- | --- |
| A lifetime begins by the fastest of a majority's wall clocks, and ends when a majority agree (the first draft) | It lost a job in simulated seed 388, which has four jumps of sites' clocks. The claim that "a wrong clock can only keep a job longer" holds for one wrong clock, and not for two |
| **The catalog has a clock of its own, which moves by the time that the leader and a majority have counted on their timers** | No wall clock takes part. Time that goes uncounted, in an outage or at a change of leader, only keeps a job longer |

The failure itself could not be replayed: the sizes of the jumps are drawn anew with every change to the code, and the draft passed 13,700 other seeds. So the cause
rests on that seed's faults, and on the draft's own unit test, in which two jumped clocks did remove a stopped job. The test now jumps all three.

A result that an unfinished job reads gets a reprieve. Expiry is a command and not an option of `submit`, so that it can also be set on a result afterwards.

## Quotas

A quota is checked at submit, and a `concat` job's size is not known then. So one such job can still fill the disks; its operator can see it and remove it.
A stopped job first counted with its declared size, which for `concat` is nothing. It now counts with the partials that were salvaged.

Four jobs that were submitted at once all passed a quota that had room for one, since each was judged before the log had applied the others.
The leader now counts what it has proposed, and a job that fits only without those waits to be judged again.
