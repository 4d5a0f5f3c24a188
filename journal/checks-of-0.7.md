# Checks of 0.7: running the audit again after four releases

[The figures](../docs/results/proof.md) are in the manual. This is what the runs found, and what was changed because of them.

## The problem

The audit had last run in full on 0.3.0. The demo, the long fault suite and the third-party programs had not run since the
redesigns of 0.7. So nobody knew whether they had rotted, or the product had. They ran on 31563df2, and some again on dad1d184.

The demo, the 25 scenarios, the ranks' schedules and the five third-party runs needed no change. Of the audit's 48 parts, 14 reported a breach.

## A name that is not UTF-8 stopped daemons

`site-restarts` draws random changes to a folder, and one of its seven names is `\xff\n`. When a rank read a file in a **folder** of that name,
`mpirun` and both gateways of the site aborted. The job stayed open, so each gateway aborted again when it came back, and other jobs restarted five times.

File names travel as bytes. But the answer also names the file's real folder, for the caches, as a `PathBuf`. Serde refuses such a path, the
codec took that for impossible, and a release aborts on a panic. Putting the name wherever a user can found three more places:

| what | what stopped | now |
| --- | --- | --- |
| a rank reads a file in such a folder | `mpirun` and the site's gateways | it is served, and not cached |
| an input is reached through a link into one | the gateway | refused with 2, as a glob's match already was |
| a rank leaves such a file in `$HOME` | its node, and the next at each restart | the job names it, as text |
| `mpirun` is started in one | `mpirun` | refused with 2 |

| option | why, or why not |
| --- | --- |
| Send every path as bytes | It is the cure. But dozens of fields have paths, some are stored, and an hour was left |
| Name the nearest folder above that is UTF-8 | A cached copy would miss rules that its own folder gets later |
| Do not cache such files | **Chosen.** Export rules already have that state |
| Let a stream's write fail, and not the process | **Chosen too,** for the places that nobody has found. Datagram-like messages and the log still take encoding for granted |

The part `odd-names` now holds these cases.

## A false conflict, which is still there

One folder job ended with 5 and kept two of the user's files that its ranks had removed. It does so with no fault, from the step at which a rank removes a folder into which one of them had been moved.
The message is that of the guard for files that may have gone to scratch, and none had. Seven small cases of moving, reading and removing did not show it, so the cause is not known. Nothing is lost.
To see it, run `turns.c` for nine steps of `shuffle` with the seed `north-2ae7e48-c072962df8`. It makes a folder job of the audit fail now and then.

The folder turned out to have no part in it. That seed cuts one of the user's files to two bytes, and `turns.c`'s restart file, a step's number and a newline, has two as well. The guard knows a copy by its length.
`testing/known-bugs/folder/removed-file-as-long-as-one-in-scratch-gives-exit-5.sh` shows it in one line. To compare the bytes would end it, but would drop a file that a rank has copied to scratch, changed there, and then removed. So it stays.

## Checks that had rotted

Each was compared with the manual before it was changed. Nobody else has reviewed these.

| part | why it was wrong | as strict? |
| --- | --- | --- |
| the judge | A job that goes on from a restart file exits with 5 if it may have printed rows twice | Only that message is excused, and only with restart files. The output must still be right |
| `full-ranks` | Undone rows cannot be taken out of a pipe, which gives 5 | Yes: it prints to a file, and demands 0 |
| `extremes` | A process that holds the output is now waited for | It demands the other documented output |
| `holders` | A glob that has lost files is now refused. It also gave a node two seconds to join | Stricter: it demands the refusal too, and waits for the node |
| `folder-keys`, `neighbours`, `security`, `no-namespaces` | An empty output now fails, and so does a file that only the submitter has | Stricter. **Six checks that expect a failure would have passed for any silent kernel** |
| `hung` | It looked for a second run that had been begun again | Yes: it takes the latest |
| `warm` | The first job that read an export got a new kernel. Why is not known | It still closes the export on a kernel that has read it, but no longer demands that first reuse |
| `restarts`, `warm` | They built the Python package anew, for 13 minutes | They install the wheel |

## Limits that were passed, and left as they are

The labs had four to eight cores of a machine whose load was 100 to 400. No limit was changed.

- **Jobs that had not ended 60 s after the faults:** nine in `six-sites` and three in `three-replicas`, and on the second run none and two. Most said that earlier jobs were running, and those were ending, at about 1.4 a second in the last run.
  Nobody saw these jobs end. The judge should tell a queue that moves from one that stands.
- **A minority took over 10 s to answer:** once in `starved`, whose next job then waited for over a minute, and once in the second run of `six-sites`. It accepted nothing.
- **Seeds whose rotted copy was not repaired in 120 s.** In both that were traced, a restart repaired it at once. One had 400 MB of results, for which a scrub of 2 MB/s needs 200 s. So the limit is probably wrong for results of 64 MiB.

## Wrong guesses

- A storm's first sum failed on nine nodes because "the kernel wrote nothing". No attempt had reached `main`, and two threads of the script had compiled that program to one path at once. With one compilation it has not come back. That the file was empty is inferred.
- Four labs on eight cores were meant to save time. They made most of the late jobs above, and each had to be read by hand.

## The day's changes, read against the promises

The uploads' queue, the spreading of jobs, the deferred chunks and the one request that hands bytes over were read, though not every line of the merged stores. None moves a sync, a hash or the order of a sum.
An upload now has no deadline, so only the finding of a sick replica ends one that goes to a hung disk.
