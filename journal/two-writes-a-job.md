# Two writes a job, and why unsaved steps keep their own path

**The problem.** A short job waited for three majority writes: its submission, its register of reads and its end. The design asked for two, and for the client's own scheduler to go if an ordinary job were no slower.
**The two writes are reached, for a job that follows a short one. The goals for its time are all missed, and the client's scheduler stays.**

## What was measured

Release builds of d8465afa and of these changes ran in turn on 32 cores, three times each. Every answer was checked. Both were from before every kernel had the view, and the second had kept sandboxes, which are not merged. A figure is one run's median, of 10 to 100 tiny jobs or of four steps.
In the second pair of runs the machine's host withheld about 500 core-seconds, so they say little, and are in brackets.

| | before | after | goal |
| --- | --- | --- | --- |
| 8 tiny chunks from warm Python, saved, sites 0.1 ms apart; ms | 62, (71), 66 | **63, (65), 69** | 25 |
| the same with `save=False` | 35, (69), 42 | 36, (39), 36 | 12 |
| the same from the command line | 124, (460), 123 | **72, (92), 79** | |
| from Python on halvard, saved | 243, (186), 245 | **217, (304), 223** | 80 |
| jobs of one chunk a second, from 100 threads | 112, (21), 106 | **146, (65), 147** | 300 |
| a saved step with a model of 10 MB, on four sites of 200 Mb/s; ms | 2,207, (2,336), 1,972 | **1,853, (2,015), 2,010** | 1,100 |
| Ray; Dask: 300 jobs each, beside the first run, with no emulated links | | 6.2; 23.2 | |

The slowest Python job of a run took 101 to 125 ms, but for one of 183. The lab does not fix which replica leads, and that probably explains the 186 on halvard.
The changes were not timed one by one, but most rows can feel only one. The command's gain is mostly its kept sandboxes, and halvard's is about one write. The step's is within the runs' spread.
The large environment, the 200 users and the Deepwave step were not run again.

**A wrong guess:** that a write cost 5 ms where sites are near, as [the earlier timeline](a-warm-jobs-timeline.md) had it. Taking one out, and sharing two others, gained nothing that these runs can show.

| the Python job's timeline, in ms | before | after |
| --- | --- | --- |
| sites 0.1 ms apart: in `submit` | 23, 24 | 24, 27 |
| from there to the result | 39, 42 | 39, 43 |
| halvard: in `submit` | 116, 115 | 111, 112 |
| from there to the result | 127, 130 | 106, 110 |

## The register as a draft

No output may count before the job's register has what its kernel read, or a new leader could admit other bytes.

| option | why, or why not |
| --- | --- |
| Begin with the last job's register | The log cannot know whether the guess was used, so it would have to hold every later report against files that this job may never have read. |
| Answer once the report is proposed | The end still waits behind that write, and a lost entry leaves partials with no record of their reads. |
| Have warm kernels report as the job opens | It needs no new rule, but hides the write only behind chunks that are long anyway. |
| **The leader keeps a draft, and the submission's entry says so** | Chosen. A new leader finds the mark, and starts the job again under a new number. |

That makes a change of leader cost such a job all its work. So only a job gets a draft whose owner's last job had the same kernel and took under two seconds, and a draft is written after two seconds at the latest.
A report that does not simply fit has the draft written first, and is then ruled on as ever. A job that ends with its draft unwritten keeps no work for a resumption.

A job's files and its submission were two entries, each with its own write and message, and so were its result and its end. Each pair now shares one.
A first version gave all of a round's proposals one write. The simulated newcomer of `a_burst_starts_only…` then just missed its 2 s, for no reason that was found, and it passes with pairs.

## Kept sandboxes are not merged

With them (44e83931) the command's row fell from 124 ms to 75, and they have an unknown part in the rate's gain. They passed the executor's tests and 95 lab tests of kernels, reads and software.
Then every kernel got the view. A sandbox now holds its job's mounts, which may pass to the next job only through `Mounts::claim` and `resume`, as a warm kernel's do. That was not built, and without it a kept sandbox would show an ended job's view.

## The model

An upload crossed to a majority of replicas, and then crossed to the same sites again as the job's broadcast. 89db105e let a site read it from its own replica. It is reverted: a step gained nothing beyond the noise, and the bytes that enter a site came to depend on a race, which `software_enters_a_site_once_and_not_again_for_a_later_job` rightly counts.
To begin the broadcast while the upload is still on its way would have both share the same links, so that was not built. Tiles of a cropped model still come from its origin.

**Confirming the majority while Python pickles** was built and removed again (d3ffc120). The runs above have it. It gained nothing near the scheduler and about 4 ms on halvard, for a thread in every submission.

## An unsaved step as an ordinary job

A trial (5bb1510c) submitted every step as a job, with no confirmation, ended it once one replica had the result, and did not wait for its removal. It ran beside the same build's own path.

| ms | the client's own scheduler | an ordinary job |
| --- | --- | --- |
| 8 tiny chunks, sites 0.1 ms apart | 36, (39), 36 | 61, (84), 57 |
| the same on halvard | 55, (150), 54 | 181, (273), 190 |
| a step with a model of 10 MB | 1,266, (1,371), 1,258 | 1,803, (2,125), 2,088 |

So the own path stays. A job must go to the leader and back twice, its model to a majority first, and its partials through the replicas. The trial did not send files to one replica only, nor partials straight to the user's site, which would narrow the last row.
A step with crops is still an ordinary job, and now carries its small files with its submission.

## What stands between 63 ms and 25

No one thing does. In a profile of a lightly optimised build on a busy machine, no one piece of a job's work took over 8% of its node's samples, and handshakes took 11% of the gateway's.

- The client takes 15 ms of a core: pickling, loading the home, and a handshake for each of its three requests.
- The node works out the job's confinement twice (13%), checks its software's seal (7%), and looks at every path that its warm kernels have used (7%).
- The task, the partial and the register each open a connection or a stream, and a small result is synced before the log may carry it.
- Far from the leader, the confirmation is two round trips and the submission two more. To remember the confirmation would turn a minority's plain refusal into an unknown outcome.

Raft still shares its thread with the scheduler, for [the reasons given before](more-users-than-slots.md#what-was-not-built).
The 4 s that an inversion's step waits for its first chunk at full size were not taken apart. The job's own start is about 0.1 s on halvard, so the rest is probably the model's tiles and the loading.

## It is off at most sites

An independent reading found that `expects_short` compares the new job's kernel with the last one's, into which the log has since written the view's folders. So the two never agree at a site that has an export or a `readable` folder, and the figures above predate the view.
To compare after `take_view_of` would mend that. It is left, because drafts have then never run with pins, and that needs a test of a change of leader first.
It has since been [mended](what-a-short-job-did-eight-times.md).
