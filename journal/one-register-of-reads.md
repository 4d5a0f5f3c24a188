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

## Details, as of release 0.5

### Installed programs and data

Every chunk is computed by the same program, on the same bytes. Nodes trace what a kernel reads outside its job, or looks for and does not find, and
enter its digest in the job's **register** before the output counts. Files are matched by path, and programs and libraries on `PATH` or `LD_LIBRARY_PATH` also by name.
Modules, and the libraries and `share` of an installation whose `bin` is on `PATH`, are matched whatever their prefix.

| what | must be |
| --- | --- |
| programs, libraries, modules and data | the same wherever they are read, and unchanged while the job runs |
| the system's folders (`/usr` but not `/usr/local`, `/lib`, `/etc`), the site's MPI and drivers, what its operator lists as `per_site` or in `--kernel-env`, and where links lead | unchanged while the job runs |
| `/proc`, `/sys`, `/dev`, scratch space, `$GRIDSPAN_CACHE` and Python's bytecode | nothing: they are not recorded |
| what is read from the network or in a `writable` folder | nothing: that is the kernel's own affair, as on one cluster. Such work is never reused. If the kernel only looked for an empty file or a folder there, its work is reused while that stays as it was |

**If hosts differ,** your own site's version wins, and for a program that your command or its scripts name, that of the machine on which you submit. A missing file never wins.
Hosts with another version compute nothing, and `run` and `status` name them and the file (`left_out` in `--json`). If work has already used the other version, the job starts again by itself.
If your site has no version, or several, the job fails and names both sides. So does one under which a file changes: put the file back, and `resume`.

**If each site has its own build,** and you know them to be equivalent, give `--site-builds`. Programs, libraries, modules and all under an installation's `bin`, `lib`, `include`, `share` and `etc` may then differ.
Other data must still be the same.

`resume`, `--incremental` and a job that is run again under its id ask the nodes whether they still have all that is in the register. Other sites' nodes stand in for a site that has none.
What cannot be confirmed is computed again, as is work from before an upgrade to 0.5. A job that is done is never run twice: under its id it then exits 3, and `fetch` still gives its result.

The limits:

- A file above 16 GiB fails the job, unless it is `per_site`, or the command or a variable names it. Every node then reads a named one whole.
- What a command had read when it wrote to `$GRIDSPAN_CACHE` counts as read by its later attempts too, and by any command that uses what it wrote.
- A kernel that lists a folder, looks at its files and opens only some may be taking the newest, so their dates must be in the same order at every site, or the very same if they lie in several folders. Copy data with `rsync -a`.
- The names that Python finds in a folder of modules may differ and change: that only keeps the work from being reused. What is read from it is compared, and a host is left out that lacks a module which another has imported.
- A job that uses over 50,000 paths at a site fails. Make them its input.
- A 32-bit kernel cannot be traced, nor one whose own signals keep interrupting its calls. Its job fails, unless it has one site in `--sites`, or `--site-builds`.
  Then, and on a host that its operator runs `uncontained`, only the programs and files that the command names are checked, and the work is not reused.
- An attempt is repeated if a file that it reads is touched meanwhile. If that keeps happening, the job fails.
