# What an MPI job loses, and how it knows

Three kinds of loss ended with exit code 0, and the guide admitted all of them: files outside `--output-dir`
at other sites, the second of two files with one name, and outputs from before a restart (60 of 160 came back).
Printed output lived only on the ranks' gateways, for two minutes after the end. A shared folder is the cure for
the files. Until then the job must at least know. The choices below were argued, not measured; the tests are in
`testing/system/tests/mpi/losses.rs`.

## Printed output

| option | why not, or why |
| --- | --- |
| `mpirun` exits with 5 if it could not read a gateway's output to the end | Honest, but the answer of a week's run is gone. |
| Save it with the result | Not enough. Lines from before a checkpoint are not printed again after a restart, and the gateway that held them may be why the job restarted. |
| Save all of it at each checkpoint | Quadratic traffic. |
| Save what is new at each checkpoint | The log's record grows by a segment a site for every checkpoint. |
| **Save what is new, merged with the segments before it that are not twice as long** | A logarithmic number of segments, and of copies of a byte. |

Before a node answers for a checkpoint it empties its ranks' pipes. The price is that every job now ends with two
more entries in the log, and that a gateway's death between the last rank's exit and the saving costs a restart.

## Files

- **Fail, or bring them back?** Bringing back whatever ranks wrote is hardly more code. But a rank that appends to a
  log which it was not sent would then replace the user's log with its last lines. That needs the shared folder.
- **Equal bytes under one name** look harmless, but `echo done >>log` at three sites gives three equal files and
  loses two lines. So two folders that each wrote a name conflict, whatever the bytes.
- **A folder with the same path** at another site was taken for the user's, so files stayed there unseen. Inodes
  and times of birth do not tell cloned machines apart. `mpirun` leaves a link, which also proves that the user may write there.
- **Outputs before a restart.** The first idea was to fail if the output folder had any file at the checkpoint. But a
  checkpoint is listed a moment after it is taken, when a program may already have written its last outputs, which it
  will write again. So the checkpoint records each output's length and hash, and the result must begin with those
  bytes unless the file was still there at the restart. A file that is overwritten with other bytes at every step, on a
  node that cannot see the user's folder, therefore fails a restarted job although nothing is missing.

## What the ranks see, and what their node sees

The node had its own short list of files that it would not save, written before the sandbox. The sandbox came to hide
more, so `ln -s /export/survey out/x` fetched a survey that was closed to the user. The gap ran the other way too:
`--output-dir /tmp/out` was the ranks' private `/tmp` to them and the host's to the node, and came back empty with exit code 0.

| option | why not, or why |
| --- | --- |
| Lengthen the list | It would drift again, and cures only the first. |
| Have the sandbox's first process open the files | The kernel would judge, but that process holds a copy of the node's memory, and without namespaces it is not confined. |
| **One table of rules, from which the mounts are made and through which the node resolves every path** | Cures both, with any isolation. The opened file is judged again, against a link that is bent meanwhile. |

Only the working directory was searched for files that would be dropped, although `..` and `$HOME` are writable too.
Making them read-only would break every library that keeps a cache at home, and would pass unseen in a program
that does not check its writes. So they are searched, apart from names with a dot in `$HOME`.

## Other standard input under a used id

`echo tuesday | mpirun --id X cat` printed Monday's answer with exit code 0. A digest in the job's description would
need the end of the input before the job starts, which a terminal or a slow pipe does not have. So the gateway writes
a receipt (offset, length and hash) into the stream of printed output before it gives rank 0 any bytes. That stream is
already saved with each checkpoint and with the result, and every `mpirun` reads all of it and compares the receipts with
its own input. That also catches two commands that feed one job. The price is that a job which prints nothing now saves
a segment too. A second command may still add to a running job's input before it meets the first receipt; then both exit with 2.

## Details, as of release 0.5

### The queue

MPI jobs start one at a time, by priority and then in order, once they have a slot for every rank.
They wait for divisible jobs of a higher priority that can use slots, and take slots from the others: a chosen slot gets
no more chunks, and the ranks start when the chunks in hand have made room for them all. A
[divisible job that a rank submits](../docs/guide/programming.md) may use the nodes of that rank's job.
A job that needs a site or nodes that are away waits for them up to its `--outage-limit`, and lets the jobs behind it start.
Then it starts on the slots that are left, as it would in a restart. But it fails with "too many ranks" if the present scheduler has never
had a slot for each of its ranks, and does so within seconds if even the nodes that are away would be too few.

### The result

**What the ranks print** is saved with each checkpoint, with the result, and when a rank fails. `mpirun` shows
it as it comes, takes from the replicas whatever it missed, and exits with 0 only once it has written all of it.
`gridspan logs ID` shows what is saved, one start and one site after another. A site's ranks may print 4 GiB; more fails the job.

A restart undoes what the ranks printed after the checkpoint, like their other writes:

| standard output is | the rows that were undone |
| --- | --- |
| a terminal | stay, above the notice of the halt |
| a file | are cut out when the job ends |
| a pipe | stand for the same rows when those come again. If any does not come again, `mpirun` exits with 5, unless the job has restart files |

What a program prints as it starts, it prints again at each restart.

Each rank's rows come in its own order, and in whole lines of up to 12 MiB. The start of a line is shown by itself after a pause of 0.2 s, as a prompt needs, or of 10 s if it has 1,000 bytes and no carriage return.

**What they do to the folder** is [saved too, and comes back](../docs/guide/mpi-folder.md). A file that they leave in `$HOME` or above the
working folder cannot come back, so it fails the job by name. One that they leave in `/tmp` or `/var/tmp`, as Madagascar does unless `DATAPATH=./`, is named, and the
exit code is 5. So is one under a name with a dot in `$HOME`, which may be a setting or a result: keep it with `--share ~/.solver`.
If a job leaves such files, also one that fails or is cancelled, the files of yours that its ranks read and then removed or replaced are kept, since they may have been moved there.
Scratch and caches are dropped without a word: `$TMPDIR`, `/dev/shm`, names in `/tmp` that begin with a dot, and well-known caches in `$HOME`, such as `.cache` and `.nv`.
But if a file there has the size of one of yours that the ranks read, or had it when they removed yours, and the job then fails, restarts or is cancelled, yours are kept too, unless a file as long has taken that one's place.
Under `--no-shared-folder` a file of any size there does that, if one of yours is gone.
