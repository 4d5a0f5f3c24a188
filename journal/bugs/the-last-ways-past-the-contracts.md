# Wrong answers that had no test

**Found by** going through the known issues' wrong answers and losses, none of which had a script. Each was held against the four contracts.

| seen | fix | test |
| --- | --- | --- |
| A 32-bit program, or one that tracing had disturbed, went on untraced at every site, and could read two versions of a file. | A refusal. It goes untraced only at one site, or with `--site-builds`. Else a kernel is tried four times and then fails, and ranks restart traced. | `a_kernel_that_cannot_be_traced_…` in `jobs/versions.rs`, and the timers' test in `mpi/reads.rs` |
| Tables and libraries under different prefixes were not compared. | They have a name relative to any prefix whose `bin` is on `PATH`. Settings and scripts have none, since they hold their prefix. | `the_tables_and_libraries_…` |
| Under `--local`, a process that Linux killed behind a wrapper did not fail the attempt. | Local kernels are traced, with no file noted. | `a_process_that_linux_kills_…` in `jobs/odd_sites.rs` |
| Work was reused although `--kernel-env` had changed under it and back. | See below. | |
| An SU file with no sign of its byte order was read as little-endian. | A refusal that names both. | `an_su_file_in_which_nothing_shows_the_order_is_refused` |
| A glob that had doubled could lose files unseen, if the last job came from another home. | A refusal, unless this home has the last job's list. | the unit test in `matches.rs`; none through the command line |

**What I tried first for untraced programs.** An entry in the register that differs at each site would have confined the job to the user's own site, by the ordinary rule for conflicts.
But one rare interruption there could then overrule another site's, and start a whole night again. To let only the user's site go untraced leaves its reads uncompared with the others'.

**Why not just watch `kill` under `--local`?** A call that waits for its owner can be interrupted. In `kill -9 a b` the first death would interrupt the second call, and only the trace notices that.

**What was not fixed.** The rest lies beyond a contract, or happens on one cluster too: modes and dates, bad instants of a late cut, installed Python packages, old versions of Linux, and a disk that rots under a kernel's own writes.
They are now [stated as limits](../../docs/promises.md). That changes where they are written, and nothing for a user who meets one.

**Six of those were breaches after all.** An independent check wrote a script for each, and none happens on one cluster.

| seen | fix |
| --- | --- |
| `try: import fast` fell back at one site. Python lists a folder, and never names a module that it misses. | Reports carry hashes of the names in each listed folder. The register keeps those that all hosts have, and every module that is read must be among them. To compare whole listings would leave out a site for any unrelated package. My first version missed a folder from which no module at all was taken. |
| `[ -x tool ]` failed at one site. | A program that cannot be run has another state. Other modes stay free, since copies of data often differ in them. |
| `--kernel-env` changed under a job. | The job fails, as for any of a site's own files. Variables named `GRIDSPAN_…` may change. |
| `ls -t */table` picked another file at one site. | Dates count if the kernel listed a folder above files of which it opened only some. This is still a guess at what the kernel meant. |
| `mpirun --id` overlooked a file that had been missing. | Misses go into the folder's log, 16,384 a site at most, without making any rank wait. To refuse any new name in a listed folder would refuse every retry that leaves a log there, so that stays a limit. |
| `is` and `callable` saw Python's stand-ins. | Names of one value share a stand-in, which is callable only if its value was. |

Their tests are in `jobs/versions.rs`, `mpi/files.rs` and `test_state.py`.

**Cost.** A 32-bit kernel needs an option to use several sites. A local kernel's `open` is as slow as on a node.
