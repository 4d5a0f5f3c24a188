# Notice for lent nodes

## The problem

Three ordinary events threw finished work away. Each was reproduced under Debian's Slurm 22.05 with `proctrack/linuxproc`, or in the lab.

| event | what happened | cause |
| --- | --- | --- |
| the guide's `scancel --signal=USR1` | The kernels died, and the live node's folder was deleted | The batch script had no trap for it, so its shell died and ran its `rm -rf`. Slurm signalled the kernels too |
| a preemption with `GraceTime=60` | The node left after 1 s, and 24 of its 24 finished chunks were computed again | Slurm announces it by SIGTERM, on which the node exited |
| a rolling restart | 47 and 48 of 240 finished chunks were computed again | The same exit |

## What a node does on SIGTERM

It does what it did on SIGUSR1: it promises its leader no more time, so it gets no chunks and its partials leave. It then exits when it holds nothing.
The leader needed no change. The node now says it at once, and not at its next heartbeat.

The open question was how long to wait for running kernels.

| option | why, or why not |
| --- | --- |
| Stop them at once, and only hand over | Quick, but a grace of minutes would go unused |
| Wait until killed | Slurm's SIGKILL would then leave the node's key on the host, and `gridspan down` could take hours |
| **Wait 20 s, or what Slurm says** | 20 s is inside Slurm's usual `KillWait` of 30. A job that is being preempted is still `RUNNING`, and `squeue` gives its grace as its time left. A cancelled one is not, so one question tells them apart |
| Kernels outlive the daemon, and its successor adopts them | It would lose nothing in a rolling restart. Not built: a sandbox ends with its owner by design, and the tracer's state is in the node |

A node with MPI ranks still leaves at once, since their job restarts in any case. So does one that has had no leader for 3 s.

## The wrong answer that this would have opened

With `linuxproc`, Slurm signals every descendant of a task. While the node exited on SIGTERM, nothing that its kernels did next could count. Now it stays,
and a solver that takes SIGTERM for "write what you have and exit with 0" would have put part of a shot into the result.

Nothing in the exit status shows that. But the sandbox's first process blocks all signals, so one that was sent to everybody stays pending there, and `/proc` shows it.
An attempt with that evidence does not count, and is not blamed.

The first version had a race, found by reading and not by a test. Slurm works through its list one process at a time, and may reach the kernel first, which can exit and be judged
before the evidence arrives. So where the script knows that Slurm signals kernels, a kernel that has had a handler for either signal is judged half a second after its end.
That narrows the window to a `slurmstepd` that stalls for so long between two calls. It does not close it.

## Shielding kernels from SIGUSR1

| option | verdict |
| --- | --- |
| Tell operators to send a signal that programs ignore, such as SIGURG | Harmless, but the line in the published guide would stay destructive |
| Move kernels out of Slurm's sight | No: a batch system must be able to end all that it has started |
| Block it in kernels | Shells differ in whether they pass a mask on |
| **Start kernels with it ignored** | It is inherited through shells and `exec`. But a shell cannot trap a signal that was ignored when it began, so the script asks for this only where Slurm's settings need it |

A kernel that sets its own handler still gets the signal, and the tracer knows whether one did. SIGTERM cannot be treated so, since `timeout` and `kill` rely on it.
So under `linuxproc` a preemption still ends the running kernels, and its grace saves only what was finished, or checkpointed.

## Results

One run each, under the real Slurm. The rolling restart was not measured again.

| | before | after |
| --- | --- | --- |
| `scancel --signal=USR1` | kernels killed, and the folder removed | kernels, folder and allocation all stay |
| finished chunks computed again after a preemption | 24 of 24 | 0 of 24. The node left 2 s into its grace, having nothing more to do |

`proctrack/cgroup` was not tried, since the test machine has no cgroups to give Slurm.

One of the tests used to leave a `slurmstepd` behind. Its harness killed Slurm's daemons right after `scancel`, and the step's daemon then tried to report to them for ever. The harness now waits for it.
