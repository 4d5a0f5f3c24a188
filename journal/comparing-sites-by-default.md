# Comparing sites by default

**Problem** A site whose solver writes well-formed rubbish and exits with 0, as for a licence that has run out, spoils a result unless the job has `--verify` or `--check`.
The program and all that it reads are the same there, so the register shows nothing. [Guesses from times and lengths](an-attempt-is-judged-by-itself.md) have failed.

**The idea** Compare one chunk of each site exactly, without being asked, but only for a kernel that has been seen to repeat itself on two hosts of one site.

**The trial** Both halves exist already, so the rule was run from outside, on a lab with two hosts at each of two sites. `--sites a --verify 0.001` says whether a kernel repeats itself,
and `--verify 0.001` compares the sites. Site b had the bad licence and another time zone. It stood for a cluster with older processors by having FMA and AVX2 turned off,
with `GLIBC_TUNABLES` and `NPY_DISABLE_CPU_FEATURES`. Each job had eight chunks, and was run once.

| kernel | is sound | repeats itself at each site | the sites agree | the rule would |
| --- | --- | --- | --- | --- |
| writes zeros without a licence | no | yes | no | rightly fail it |
| multiplies and divides | yes | yes | yes | pass it |
| random bytes | yes | no | no | pass it |
| `exp` and `sin` from the C library | yes | yes | no | **fail it** |
| `numpy.exp` | yes | yes | no | **fail it** |
| prints its site | yes | yes | no | **fail it** |
| prints a fixed date | yes | yes | no | **fail it** |

**Outcome** It is not kept: it fails four of six sound jobs, and two of them are what every solver does. To leave the other site out instead would confine them to one cluster.
To Gridspan the first row and the last four are the same case: the same program on the same bytes, steady at each site and different between them.
A tolerance would tell rounding from rubbish only for sums of floats, and only the user knows how large it may be. `--check` is how the user says that.
