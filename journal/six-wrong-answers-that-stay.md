# Six wrong answers that stay

Eight scripts showed a wrong answer or a gap in security. [A range's checksum](bugs/damage-that-keeps-a-checksum-is-fetched.md) and [a restored gateway](bugs/restored-gateway-believes-the-old-root.partly.md) were mended.
For each of the other six, a fix or a refusal was sought that would end the bug, and not only make its script hold. None was found. All of this is reasoning from the code: nothing here was built or measured.

## A set of strings has another order

| option | why not |
| --- | --- |
| A subclass of `set` that remembers the program's order | `type(x) is set` becomes false, and so does a look-up by exact type, as in YAML's safe writer. That trades one wrong answer for another. A copy, a union or a set that a module makes would still differ. |
| A real set, whose members are pushed into rising slots by removed placeholders | It needs about 10 n² slots, does not work for frozen sets, and a copy loses the order. |
| Give kernels the program's secret for hashes | Exact for every set. But Python takes only a seed of 32 bits, and a program's secret has 192. It would mean replacing `getrandom` in the kernel's interpreter. |
| Refuse a function that holds such a set | `name in FIELDS` and `sorted(FIELDS)` are right today, and are what the guide advises. |

Under an `id`, each of the first three would also make a retry another job.

## A child process lacks an inherited variable

| option | why not |
| --- | --- |
| Refuse a function that starts a process, unless `env=` is given | It stops every function that calls a solver, once. The user adds `env={}`, exports a variable next month, and has the same wrong answer. |
| Search the started program's file for the variables' names | It misses libraries and grandchildren, and refuses `ls` for `LS_COLORS`. It is one more guess. |

## A restart repeats rows

The job exits with 5 and names the output, so this is not silent. To drop the doubtful rows if the restarted program prints the same bytes again would lose a row of any program whose rows are alike.

## A silent rank that skips a step

The checkpoint is a true instant, at which the program's files are of two steps. Ranks that never talk may be paired in any way, and ranks that talk only through files may not. The mount cannot tell which it has, since Linux answers a node's own ranks from its cache.
To take no checkpoints of silent ranks would be right, but would cost all programs of the first kind their checkpoints.

## Unmapping moves a date

A local disk dates a store when its page turns dirty. `syncfs` before each write to another file would show that without dropping pages, but would write a large mapping back for each line of a log.
`cachestat`, from Linux 6.5, counts a file's dirty pages for one system call, and is the way that looks best. It needs a descriptor of the file in the node's own mount, which would keep the file open, and so change when a restart file counts as finished.

## One site's rubbish counts

Promise 2 names this limit. [Comparing sites by default](comparing-sites-by-default.md) failed four sound jobs of six.
