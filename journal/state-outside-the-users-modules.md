# State outside the user's modules is neither sent nor refused

**The problem.** A Python job can differ from a direct call, with no refusal, in two ways that are still open.
A program calls `stencils.configure(order=8)` of an installed package, and the job gives 3 for 9. And a shell exports `TZ`, the function starts `date`, and the job gives 0 for 9.

**What was mended.** A package's public table that the function refers to now [arrives as the package's own, with the program's entries](bugs/python-imported-random-function-ignores-the-seed.md).
A variable is refused [whatever its name is made from](bugs/python-variable-with-a-computed-name-falls-back-to-its-default.md), and [to packages too](bugs/python-installed-package-lacks-a-variable-that-the-script-set.partly.md) if the script set it.

**Options for the rest.** None was built.

| option | why not |
| --- | --- |
| Send a package's private values that differ from a fresh import's | `_state = {"order": 8}` must be sent, and `_state = {"handle": 8}` or `{"is_loaded": True}` must not, or the node skips its own loading. They look the same. A compiled library shows neither. |
| Refuse such a job | Any package that the program has used has caches and counters that differ, so nearly every sound job would be refused. |
| Send every inherited variable to a child process | Variables hold secrets and this machine's paths, and a job is stored on every replica. |
| Refuse a kernel that starts a process without them | Nothing shows which variables another program reads. `date` with `TZ` and `cat` with `EDITOR` look the same, and every shell has some. |

**The choice.** Both stay among the known issues. An `initializer=` and `env=` give the right answer.
