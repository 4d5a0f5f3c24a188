# Reads that the register missed

Each of these gave a mixed or a stale result with exit 0.

| what was missed | now | what was not chosen |
| --- | --- | --- |
| what `--check` reads | it is part of the attempt | |
| a file's mode | recorded for reuse | comparing it between sites: copies rightly have other modes |
| the node's `--kernel-env` file | its digest is recorded for reuse | |
| a cache entry that another command made | the trace notes which entries are used, and their makers' reads count | a cache for each command: an inversion would compile again at every step |
| a module under another prefix | entered under its path below the folder of modules too | all files below a prefix: many hold the prefix itself |
| what `readlink` prints | compared, if nothing is used through the link | comparing every link: sites arrange their disks with them |
| which file is the newest | if a program looks at several files and passes over some, their dates are recorded for reuse. If it opens another in the same listed folder, the order is compared between sites | comparing all dates: `cp -r` would leave a site out of most jobs |
| paths beyond 20,000 a site | the limit is 50,000, and beyond it the job fails | no limit: the register is in the log |
| bytes between the samples of a file above 16 GiB | the job fails, unless it names the file, which is then hashed | always hashing: every node would read a whole survey |
| a process that `SIGKILL` ends inside a pipeline | a crash, unless another process of the kernel sent it, or the first process had exited | judging it without a trace, as under `--local`: `kill` and `exit` must be held up, and a shell's `SIGCHLD` could make them fail |

**Tests** `dates_a_links_text_a_module…` in `jobs/versions.rs`, `work_is_not_reused_after_a_change_of_a_mode…` and `a_large_file_is_known_by_samples…` in `jobs/reads.rs`,
`only_paths_that_need_no_comparing…` in `reads/ruling.rs`, and `so_does_a_crash…` in `executor/tests/kernels.rs`.

`mpirun --id` now also asks the nodes whether the data that a done job's ranks read outside its folder is unchanged.
