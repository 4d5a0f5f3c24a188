# One register of reads

This replaces the rules of [What a kernel uses from outside its job](what-a-kernel-uses-from-outside.md).

## The problem

Tracing told a node what its kernels had read. Two sets of guesses then decided what that meant.

- **Which reads are data?** Only those below a path that the job "pointed to", found by splitting its arguments, scripts and parameter files into words, less what looked like an installation. All
  else was a site's own software, and could differ. So a site with last year's `migrate` computed its share of the image, and a model whose path a program put together was never compared.
- **Who has written this?** A file in a `writable` folder was an input unless the job's own kernels had changed it. Nodes kept lists of certain and possible writes, sent marks to their gateways, and asked all sites.
  The trace does not see `write`, so a model that Fortran opens for update and a log that kernels append to look the same. Three scripts showed a mixed result or a false failure, and each fix had made the next.

A fourth script showed a rule that was simply unsound: a file whose stamp had moved, and whose bytes were as before, was believed to have been so all the while. `cp` over an open model breaks that.

## The choice

Everything that is read is compared, but for a list of exceptions that can be stated (`node/scope.rs`). What is read where kernels may write is not judged at all, and that work is not reused.
An attempt counts only if no stamp has moved under it. One pure function (`reads/ruling.rs`) says what follows from a report, and a test plays every order of up to four reports from five hosts through it.

### How a host is left out

| option | for | against |
| --- | --- | --- |
| A new state of hosts in the site's leader, sent in directives | not one chunk is offered to them | a second way to set hosts aside, beside the table of blame; it must survive a change of leader; a mended host needs a way back |
| **The node fails its attempts, without running them, while the file's stamp stays** | the table of blame already handles a site that fails, a job with no good site, and a repair | the leader still offers a few trial chunks, which fail at once |

### How work with the losing version is undone

A partial does not say which sites went into it, and reducers combine sites' partials as they arrive.

| option | for | against |
| --- | --- | --- |
| Wait for the submitter's site before any output counts | nothing is ever undone | a busy or absent site holds the job, which is what the cross-check did |
| Mark each partial with its sites, and discard by mark | keeps the others' work | a new field in every partial and report, and a discard that must reach all replicas before the commit |
| Fail, and let the user `resume` | nothing new | a stale site would cost a night, not time |
| **Give the job a new number in the same entry of the log** | all that was computed under the old number is ignored everywhere, by the rule that `resume` relies on | the other sites' work is lost too |

Conflicts show at the sites' first outputs, so little is lost unless the submitter's site joins late. The client's digests make that rare for programs. Each path restarts a job at most twice:
once when something replaces nothing, and once when the submitter's site has spoken. Clients follow the job by its first number, `began_as`.

### When two other sites differ

Waiting for the submitter's site to compute a chunk may take for ever, as with `--sites east,west`. The reporting gateway asks that site's nodes what they have, once. Only the output in conflict waits for that.

### Sites arrange their disks differently

Comparing by path alone misses `/opt/a/migrate` against `/sw/migrate`, and sees a conflict where a search passes a folder that only one site uses.

- A program or library that the search paths give is entered under its bare name too. The misses on the way are then not compared.
- Taking the name of *every* program that is run was the first idea. It fails for a wrapper and its program of one name, and for a job that runs two versions on purpose.
- After `cd /mnt/models`, a program names only the real path, which is another at each site. The trace remembers each link that was followed, and enters the path through it too. That replaces the search of scripts for paths.
- Whether a file or a folder exists is compared. Folders were at first exempt, for `[ -d /lustre ] || [ -d /gpfs ]`, and `[ -d statics ]` then mixed two results. A script that probes two paths, of which each site has one, leaves both sites out:
  nothing tells it from one that applies optional statics at only one site. The job fails and names the file, and `per_site` mends it.
- Python lists every folder that it imports from. Comparing those lists failed a job when an unrelated module was added beside its own, so a folder that holds modules has its list recorded only for reuse, if Python lists it. That hid a program's own listings, and [now holds only for the search itself](bugs/a-script-among-data-hid-a-missing-file.md).
  At first that held for any program, and one `plot.py` among the data hid a missing file from `cat *.well`.
- What a sandbox hides used not to be recorded. A site that lacks a mount hides it, so `cat statics || true` mixed two states unseen. It is now entered as nothing.

### A cache hides reads

A kernel that had copied a table into `$GRIDSPAN_CACHE` read nothing outside its job afterwards, so a losing version outlived a refusal and a restart. Emptying the cache on a refusal is not enough: the next attempt
has it before the first is judged, and a restart refuses nothing. A cache now remembers the reads of the attempts that wrote to it, and adds them to the same command's later ones. Other commands do not
inherit them, or one job's conflict would leave a host out of an unrelated job.

### What was given up

- A file that is touched under every attempt used to hold nothing up. It now fails the job, since a touch and a rewrite with the same bytes leave the same evidence.
- A kernel that reads back its own files in a `writable` folder is no longer reused.
- Files of 1 to 16 GiB are now always hashed whole. Whether one was "a model" used to be guessed from how many chunks read it.

[Ranks](tracing-ranks.md) and [some further reads](bugs/reads-that-the-register-missed.md) came later.

A node remembered digests by stamp only for paths that looked like software, which `/opt/bin/migrate` does not. It now does so for any ELF file. A second job with a program of 100 MB had its node read 100 MB, and now 15 kB.
