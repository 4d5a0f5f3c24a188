# Small files and results ride in the log

**The problem.** A step of an inversion made nine trips to a majority, one after another: two to upload its task, a roll call of that, the submission, the register of reads, two to copy and announce its partial,
the end, and a confirmation before the download. The first promise needs two.

| | trips saved | against |
| --- | --- | --- |
| Send the bytes with the offer, and with the holdings | 3 | Two mechanisms, and the roll call stays. |
| Each replica writes an entry's blob to its store before it acknowledges the entry | 5 | A full or hung store would stop the log. |
| The catalog holds the bytes until a roll call finds them in a majority's stores | 5 | One more entry a second, off every job's path. **Chosen.** |

Only the last was built. Up to 32 KiB of a job's files go with its submission, and a result of that size with its end, once one replica has made it. `wait` answers with the result.
Four trips are left: the client's confirmation, which lets a minority refuse plainly, the submission, the register of reads, and the end.

**Measured** on three emulated sites 40 ms apart, with 30 jobs a run, each `gridspan run` of eight chunks with a new script. Old and new builds alternated. The new one also had other changes, such as the indexed catalog.

| the scheduler is at | before: median, and slowest, ms | after |
| --- | --- | --- |
| the user's site | 502, 573 | 292, 401 |
| another | 624, 681; 636, 673 | 444, 551; 461, 494 |

**The simulator** takes this path in the seeds from 400,000,000, whose results are their own bytes. A log counts as a copy only once a write that holds those very bytes has been synced.
In 200 seeds with 834 results, under power cuts and empty, old and corrupt disks, a log had a result before its store 1,917 times, and no promise was broken. Simulated clients send no files, so only unit and lab tests carry those.

**An unchanged environment** was hashed whole, and its archive sent to the gateway and read by each replica, for every job. Its files' hashes are now remembered by stamp, but only where a write must move the stamp,
and a file of 1 MiB or more that the user has sent in the last seven minutes is not sent again. The scheduler's roll call still decides whether the replicas have it. [The nodes' part](a-short-job-repeats-nothing.md) came later.

**Missing.** Series, resumptions and MPI jobs upload as before. Computing does not begin before the submission commits.
