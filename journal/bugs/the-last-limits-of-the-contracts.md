# The last limits of the contracts, and of the sandbox

**Found by** reading the page of promises for limits that one cluster would not have.

| limit | how it ended | test |
| --- | --- | --- |
| An `uncontained` host compared only what the command names | It follows the rule for programs that cannot be traced: the job needs one site, or `--site-builds` | `hosts_that_trace_nothing…` |
| `mpirun --id` overlooked a new file in a folder that ranks had listed | A listing is a change in the folder's log, and the result keeps the names that the folder began with | `an_id_does_not_attach_once_a_folder…` |
| Without an overlay, a local kernel that cleared `/tmp` emptied a project there | A refusal, before any kernel runs | `a_local_job_is_refused_if…` |
| A descriptor led out of a sandbox that Landlock cannot seal | The node does not start without `users_log_in = false` | `a_node_starts_only_where…` |
| `wrapper` with `writable` | The node does not start | the same |
| `chmod` by a descriptor, where only `readable` folders are listed | Such a node carries out `chmod` itself, as one with exports does | none of its own |

## Choices

**To trace without isolation** was not built. Such a host often lacks the filter too, and nothing there tells a kernel's inputs from its scratch files.

**To count every listing** is the simplest rule. But Python lists its script's folder, so a script of two Python jobs could never be run again: the second's outputs would refuse the first.
So the trace tells Python's search from other listings, as it does for kernels, and only modules then count. That is a guess, which errs towards refusing:
a second listing counts in full, and so does one of a folder without modules. It is wrong for a program that looks at a folder of modules three times in a row, and then lists it for data.
[The guess has since been dropped](an-id-overlooks-rewritten-files.md).

**To refuse every node that cannot be sealed** would shut out all sites with a wrapper or an older Linux. A node cannot find out who may log in, so it asks its operator.

## What was left

**A replica's snapshot with its memory cannot be made safe cheaply.** All that the machine can see goes back with it: the mark, the boot's id, and perhaps the clock.
To do without the mark would make every restart of a process wait for the others, which [was a bug itself](one-restart-stops-two-running-replicas-of-three.md), and would not help a snapshot of a running process.

**A local kernel on a machine without user namespaces** has the machine's own `/tmp`, as it would if it were run by hand.
