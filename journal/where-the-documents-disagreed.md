# Where the documents disagreed

**The problem.** An independent review listed the promises of 0.5. It found 51 places where two documents disagreed, and 22 promises of 0.4 that had been dropped or weakened.
The aim was to make the stronger statement true, and else to make both tell the truth. Each row was judged by reading the code and documents of 0.6. Nothing was run for this page.

## The contradictions

*True* means that the stronger statement holds now. *Worded* means that the stronger one said too much, and now says what happens. *Open* is the same, with a bug in [the known issues](../docs/known-issues.md).

| the stronger statement | against | how it stands |
| --- | --- | --- |
| A find is fixed, refused, or would happen on one cluster too. | Some limits are gaps that one cluster lacks. | Open. The promises call each limit an open bug. |
| A job never runs on part of its input. | A large glob can lose a file unseen. | True for that: a doubt refuses the job. Open for a glob that is spelt in two ways. |
| The bits equal one machine's. | Each site's system is its own. | Open. To compare systems would refuse nearly every consortium. The README's claim links to its limits. |
| The cache never changes an answer. | A mapped write in an `immutable` export. | Worded. That setting is the owner's word that there is none. |
| Work goes on while a majority runs. | Some restarts wait. | Open: [the price of suspecting disks](witnesses-of-a-start.md). The fault model says so. |
| Work goes on if clocks jump. | A jump back stops connections. | Worded. Certificates are backdated by a day, and a clock before that refuses them. |
| Gateways hold the only copy of nothing. | Stages, accounts and fresh revocations. | Worded. |
| A replica is added by `invite`. | It takes the root key. | Worded: it takes the root key. |
| Only the root key changes the replicas. | A site replaces its own, and `--refound`. | Worded: only it adds or dismisses one. |
| Two gateways, and under half of the replicas, at a site. | The example has fewer, and half is allowed. | Worded as advice, with what less costs. |
| A user is one name at whichever site. | The name includes the site. | Worded: it does, and she can work from any site. |
| An operator has no say over other sites. | The authority's over jobs, and clearing an export. | Worded. An operator clears only copies of her own site's export. |
| A kernel has its own `/tmp`, and sees no other job. | Not without namespaces. | Worded, with a link to what Landlock alone gives. |
| Expired, revoked and spent callers get nothing. | Each has an exception. | Worded: the table names its limits. A cut-off site cannot know of a revocation. |
| Others cannot see your jobs. | Caches show their largest files. | True: a user is not told the names of another's. |
| A job carries on if `mpirun` dies. | It waits, or is cancelled. | Worded. It waits for files that only that machine has. |
| The folder gets all that ranks did. | It may get only a checkpoint's files. | Open for a site that stays away. The first paragraph names both cases. |
| A job halts 2 to 4 s after the limit. | The bound is 10 s. | Worded: the one is usual, and the other is tested. |
| Exits 2, 3 and 5 have one meaning each. | Ranks' codes, and other uses of 5. | Worded. Scripts rely on a rank's own code. |
| In C, 2 means that nothing was submitted. | It is given for a buffer that is too small. | Worded in the header. Programs test for that code. |
| A retry attaches once its inputs are deleted. | A file that has gone gives exit 2. | Worded: it attaches if all have gone. It now also does [once the jobs that it read are removed](bugs/retry-with-costs-is-refused-once-its-input-job-is-removed.md). |
| Kept work stays until it is removed. | A series' work is dropped. | Worded: no result is removed unasked. What a finished series keeps is a cache. |
| A full disk cannot cut an output short. | A kernel must check `pwrite`. | Open [for a quota, or a disk that is full for under 20 ms](bugs/full-disk-cuts-an-output-after-a-seek.partly.md). |
| Builds that differ get a warning. | They compute nothing. | Worded: the warning is for the system's programs. |
| Installed programs are each site's own build. | Two versions fail an MPI job. | Worded: they are not sent, and must be the same. |
| `state` is one of four words. | `kept`. | Worded, with `lost` too. |
| A chunk may write no window, or no trace. | That needs `--allow-empty`. | Worded: it does. |
| A job outlasts its exporting site once its chunks are confirmed. | It waits to verify its input. | Worded. [It cannot know without that site](bugs/cached-job-waits-for-the-exporting-site.partly.md). |
| An output is watched while it is written. | Only from its kernel's end, or only in order. | Open [for some ways of writing](bugs/output-on-disk-rots-while-its-kernel-runs.partly.md). |
| A file that a rank moves to `$TMPDIR` is kept. | It is gone. | True, and open under `--in-place`. |
| Nothing written before a checkpoint is lost. | Rows in a library's buffer. | Open. The table links to the exceptions. |
| Several old disks are within the fault model. | Only one is. | Worded: several are, while a sound copy is left. The simulator and the audit try one. |
| An MPI job does without absent nodes under a new scheduler. | It fails. | True. It fails only if it never fitted under the scheduler that took it. |
| A pause within the outage limit is awaited. | 60 s halts the ranks. | True as far as is known: three trials of 75 to 80 s ended well. No cause was ever found. |
| Ranks agree, or the job restarts. | It fails, or nothing is noticed. | Worded: a program's own mistake fails it. Two kinds that go unnoticed are open. |
| A result may be larger than any host's disk. | A sort needs three times its result on one. | Open for sorts. A sum without windows that fits no host is now refused, where it hung. |
| A broken site costs only time. | A bad first node fails a job. | Open: [nothing announces the sound node](bugs/failures-before-any-chunk-has-succeeded.partly.md). |
| An idle writer fails its attempt. | The script may not end. | Open for one that stays busy: [it looks like a filter](when-an-output-is-complete.md). |
| No descriptor leads out of a sandbox. | Two ways remain. | True. A node on which they would starts only with `users_log_in = false`. |
| No program leaves a setuid file. | One behind a `wrapper` can. | True. Such a node with `writable` folders needs `uncontained = true`. |
| A name stays with its first holder. | A newcomer can get it. | Open, but only for a gateway with lost records and a clock that is set back. |
| An operator sees and ends all that runs. | Not leases, nor ranks behind a former leader. | True for those. Open for a site without a leader, and for jobs that ranks submit. |
| Export rules act at once, everywhere. | A stage keeps its old rules. | True: [they bind stages](rules-of-kept-outputs.md). Some stages are closed and not cleared, which is open. |
| A stale copy of the root key is refused. | It can split the membership. | Open if no gateway answers. The guide says so. |
| A Python function is exact or refused. | The promises list silent differences. | Open. The guide links to them. |
| A bad store host can act for any user. | Its key gives only partials. | Worded: the weaker claim of power is the right one. |
| A result is synced before the log commits it. | A small one rides in the log. | Worded. Either way it is on a majority. |
| `mkdir` no longer fails with `ESTALE`. | A static program's does. | Open. The changelog of 0.5 said too much. |
| The known issues list all that are open. | The list is not whole. | Worded: the README says that it is not. |
| Each issue without † has a test. | The index had none for three. | The index now gives each test's heading in the README. |
| Object stores and Zarr are read. | They are not. | Only a plan said so. The README lists them as not built. |

## The promises of 0.4

| the promise | how it stands, and why |
| --- | --- |
| A site that writes zeros is cross-checked unasked. | Cannot be kept. [A trial](comparing-sites-by-default.md) failed four sound jobs of six: rounding and rubbish look alike. |
| No wrong output with exit 0. | It is the aim again: every exception is an open bug. It is not met. |
| Each upgrade runs beside jobs. | Not kept for 0.5 or 0.6, whose fixes change the messages. A daemon that kept to the old ones would go on giving wrong answers. It is promised from 0.6 on. |
| Four replicas of five are enough after a power cut. | Cannot be kept beside promise 1. Four disks that may all be old look the same whether or not the fifth has a later commit. |
| A replica may return from a snapshot with memory. | Restored by [witnesses](witnesses-of-a-start.md), but for a snapshot of a running process, which looks like a pause. |
| A checkpoint is the restart file as it was closed. | Cannot be kept. [That instant lost output](a-restart-is-a-crash.md) in 14 orders of 18. `gridspan_checkpoint()` is exact. |
| Rows that are printed twice give exit 5. | Restored for rows after the restart file. [They still come twice](bugs/restart-prints-rows-twice.partly.md). |
| Restart files take checkpoints without the shared folder. | Not restored. A true instant needs the folder's log, which holds back the call that begins the next file. |
| A checkpoint is removed only once the next is committed. | It always held, and the guide says so again. |
| A lock's taker sees all that was written under it. | [Restored](bugs/lock-on-a-longer-file-guards-no-other-file.md). |
| All stores to different bytes survive. | Up to 131,072 interleaved ones between two syncs. [More took minutes, and were lost at a cancel](joining-stores-through-a-mapping.md), so the job fails instead. |
| A cancel returns all that ranks did. | Cannot be kept [for a site that stays away](bugs/cancel-drops-the-files-of-a-site-that-is-away.md): it looks the same whether it returns or not. |
| A killed rank costs a restart, and a short pause none. | Restored from Linux 6.15 on. Earlier ones do not tell of a kill that a script hides. |
| A full disk never cuts an output. | It was not true in 0.4 either. A failed `pwrite` leaves no trace, so the disk is watched instead, which misses a quota. |
| A kernel may write nothing, miss a program or leave a watchdog. | Cannot be the default. [Each looks like a broken site](an-attempt-is-judged-by-itself.md), or like a filter. The refusal names the remedy. |
| A result that fits the replicas is accepted. | Cannot be kept. Its partials need room too, and [such jobs hung](bugs/accepted-job-fills-the-replicas-with-partials-and-never-ends.partly.md). |
| The same job attaches. | Not for one whose reads cannot be confirmed, which would risk a stale result. `fetch` gives it. Some Python jobs are refused wrongly, which is open. |
| Exit 0 means saved. | It does, unless the user has asked by `--intermediate` that nothing be saved. |
| Export rules act on running jobs. | Restored: kernels and ranks start again. Open for a folder that their node does not list. |
| A digest grants nothing. | [Restored](bugs/a-digest-is-enough-to-read-a-file-that-no-job-names.md). |
| No kernel gets a key, and an old root key is worthless. | Restored but for a key that comes while a program runs, and a restored gateway that has heard from no other. Both are open. |
| A cut link restarts no transfer, and an endless chunk stops no other job. | Both have tests, and the guides say so again. An election after a lone gateway's stall is open. |
