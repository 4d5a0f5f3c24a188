# Reserving room

**The problem.** Each job was checked alone against the replicas' free room. So jobs that each fitted could fill them together, and all wait. A job that was submitted beside a large one was refused for room that would soon be free.
Two jobs could each fill the gateway that the other needed. And one user could take every byte.

**Where to reserve.** Each replica could grant room, but then a job needs a majority of grants, and two jobs can each hold a minority. The scheduler already decides in one place which jobs start.
So it adds up what the running jobs need in each round, and nothing is stored or sent but one figure from each replica and gateway. A replica's figure includes what open jobs take already, or that would count twice.

- A job that would run alone always starts, since its need is only a guess.
- The first job that waits keeps its room from later ones. Jobs under a thousandth of the room reserve nothing, or a stream of them would keep it from ever being alone.
- A job's files must fit, beside all others', where they begin and at one site that can compute it. Then the latest job can always end. To demand every site would let the smallest gateway decide how many jobs run.
- A stalled job reserves nothing. It could otherwise hold up all others for as long as its site is away.

**One user's part.** A fixed quota needs an operator to know the users, and an equal share wastes a consortium with one user. The rule is that of a switch's shared buffer: a user may have nine times the room that is left.
The first can fill 90%, the second 9%. I first counted queued jobs' results too, which would refuse a long queue whose results are removed as they come.

**What is missing.** Results of unknown size reserve nothing, so one such job can still fill the replicas. So can partials beyond the guess. Compute hosts' disks are checked at submit, and not reserved. Operators cannot change the factor.
