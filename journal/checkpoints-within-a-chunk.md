# Checkpoints within a chunk

## The problem

Twelve shots of 30 s, whose nodes all got 5 s of notice after 22 s, took 60 s where about 32 are possible. A shot longer than the loans would never end.
A checkpoint is a new way for bytes to enter a result, so most of the design is about which ones may.

## Where a checkpoint is kept, and how it is found

| option | cost | verdict |
| --- | --- | --- |
| On the replicas, synced | Every checkpoint crosses the links, though few are ever read | No: its loss costs only time |
| On a second node | No gateway's disk | No: lent nodes are taken together |
| At a gateway, listed in reports and directives | No call for a chunk that has none | A new leader or scheduler must relearn the list, and it does not know what a standby holds |
| At a gateway, and each attempt asks every gateway | No state anywhere | 48,000 slots and 48 gateways make 2.3 million calls at a start (derived) |
| **The same, in rounds** | One round at a time from each gateway asks for all names that came up since the last | Chosen. It adds one or two of the longest round trips to each attempt of such a job, and nothing to other jobs |

Only the last was built. The scheduler does not know where checkpoints are, so it may send a chunk far from its state. A fetch is given up once it has taken as long as the work that it saves.

## What "declared whole" means

A look at the folder cannot tell a file that was renamed to `state` from one that is being written under that name. inotify can, so the node keeps only what arrived by a rename.
There is one instance for a whole node, since an account may have only 128.

Folders were harder. A rename cannot replace a folder that has files, so kernels remove the last one first, and a node that reads it just then would pack half a state that holds still.
No event tells of a change inside it. So its last change must be no later than the rename, whose time is read from the parent as the event arrives. If the kernel has made its next draft by then,
that time is unknown, and a doubtful folder is passed over. What remains is a kernel that begins to change its state within one tick of the clock after declaring it, and then stops.

## A checkpoint must not launder an attempt

An attempt that read a damaged model, or another site's version of a table, does not count. Had its checkpoint been kept, the next attempt would have finished that work and counted.
So each checkpoint passes the checks of an output: the input, files and boxes are intact, no process has crashed, and the job's register admits what has been read so far.

Under `--verify` the name of a checkpoint includes its site, and whether the attempt is the second at that site. The first idea, that second attempts take no checkpoints, would have kept a long shot from ever being verified.

A state may also be bad in itself. If an attempt begins from one, fails and gets no further, the state is removed. Otherwise it would have had a sound chunk condemned.

## Who gets the signal

Sent to the first process, it kills `sh -c 'solver; tidy'`. Sent to the group, it kills a script's `sleep`, and any solver that has yet to set its handler.
So it goes to the processes that have a handler, and waits until one has. The libraries look for a file instead, since Python runs no handler while Devito's operator does, and a handler can interrupt a traced call.

## Whether the kernel runs on

After SIGTERM, or near the end of an allocation, the node ends the attempt once a checkpoint is with a gateway, and the chunk moves at once.
After SIGUSR1 nobody knows how long the node has, and there may be no other. So the kernel runs on, and is asked again. At first it was asked after four times as long as its last answer had taken.
A script that looks once a second then saved step 24 or 25 of the 27 that it reached, and the job took 37.0 s on a busy machine. It is now asked after as long as that answer took, and ever more rarely.

## Results

On a quiet machine the twelve shots, with a script that saves its step when it is signalled, took 32.9, 34.1 and 33.0 s. Without checkpoints they took 59.1 s, in one run.
The shorter pause was not timed by itself there. The chunks that were looked at went on from step 26.

[`long_shot.py`](../examples/devito/long_shot.py) ran 3,000 steps of a 3D Devito shot on a lab of three sites, with a state of 37 MB. Three times, all nodes of the site that had last begun it got 5 s of notice and were killed.
It went on at steps 875, 1,350 and 2,025, each time at another site, and its records had the same SHA-256 as under `--local`. That is one run.

## Not done

A checkpoint has one copy, which a gateway's restart loses. A resumed job inherits none. One user's may fill the room of all. The simulator has no checkpoints.
