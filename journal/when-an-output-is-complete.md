# When an output is complete

## The problem

A kernel's standard output is a file, so it has no end of file that tells the node when the last writer has gone. The node took the first process's exit
for the end, and killed the rest. `solver > >(filter)` then gave a short result with exit 0. Two scripts showed it after two fixes: 0 of 400,000 rows
through a filter in Python, and 0 of 300,000 through `sort` under `timeout`.

These two leftovers look the same from outside. Each sleeps, has the output open, and has no input:

```sh
seq 9 > >(rows=$(cat); exec <&-; sleep 1; echo "$rows")    # must finish
(sleep 600; echo too late; kill $$) &                      # must not
```

So no rule can spare the first and kill the second. What is left is to wait for both, or to refuse both.

## The options

| option | the filter | the watchdog | verdict |
| --- | --- | --- | --- |
| Kill all at the first process's exit, as Slurm does | short output, exit 0 | right | the first release |
| Spare what reads a pipe | right, unless it has closed it | waited for, if it inherited one in `list \| while read` | the first fix |
| Spare 24 known filters | right for those alone | right | the second fix |
| Kill what the shell started with `&`, which has `SIGINT` ignored | right | right | not built: `solver &` without `wait` gives a short output with exit 0 |
| Wait for every writer, as a pipe does | right | each chunk takes 600 s, and has the watchdog's line. A server holds it for ever | not built |
| Fail at once if there is a writer | refused, though `> >(tee log)` is common | refused | not built |
| **Wait for every writer, and fail if they stay idle** | right | refused after 10 s | chosen |

The clock now chooses only between waiting longer and a failure that says what to change. It never decides what a result contains.

## What counts

- **Outputs** are the standard output, a rank's standard error, and any file that outlasts the sandbox, open for writing or mapped. A daemon that logs to its scratch folder
  is no writer, and is killed at once. A process whose files cannot be seen counts as one.
- **The system's `sleep` is no writer.** That is a fact about the program, and no guess. It matters because `kill $watchdog` leaves the watchdog's `sleep` behind with the output open.
- **Idle** means that no leftover runs, waits for a core or a disk, or waits in a call that writes. The first plan was to measure processor time. But a filter behind a slow link uses none, and a
  loop that polls uses some. Looks are counted, so a node that was suspended fails nobody. A writer that computes for ever holds its chunk until `--chunk-timeout`, as it would hold a pipe.
- **A look at `/proc` is not atomic.** A shell moves its output to descriptor 10 and back around each redirection, and a process can fork and exit. So when a look finds no writer, all leftovers
  are stopped and looked at again. A kernel that leaves nothing pays one `waitid`.
- **A long-lived kernel** says itself that its output is complete, when it asks for the next chunk. Its forked workers rightly keep the descriptor, so it is not looked at.

## Watchdogs again

Refusing `(sleep 600; kill $$) &` broke scripts that had worked. So a background shell whose only child was a `sleep` of ten seconds or more was killed at once, for a while.
That was a guess that decided a result, and was taken out: `(until licence; do sleep 30; done; solver) &` lost its rows with exit 0, in just the chunks that had to wait. Ending the `sleep` early and letting the shell finish
was considered: the watchdog's complaint would be in the output, and its clean-up would run.
