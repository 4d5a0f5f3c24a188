# State outside the user's modules

**The problem.** A Python job could differ from a direct call, with no refusal, in three ways.
A program calls `stencils.configure(order=8)` of an installed package, and the job gave 3 for 9. A shell exports `TIME_STYLE`, the function starts `ls`, and its output differs.
And a set of strings has another order on a node.

## Installed packages

A package's values differ from a fresh import's for two reasons: the program has set them, or the package has counted, cached or noted what it has loaded.
`{"order": 8}` must be sent. `{"is_loaded": True}` must not, or the node skips its own loading.

| option | outcome |
| --- | --- |
| Send every difference, or refuse the job for any | Not built. A package that has been used always differs. |
| Compute a first chunk, and then send what the package has not changed by itself | Not built. It computes that chunk twice in every kernel. |
| Send a plain value if the user's code names it or its setter, and the package's source only ever stores an argument there | Built. It carried `pandas.set_option` and `rcParams`, and neither a counter nor a flag. It missed Devito, which also fills its `configuration` from defaults. |
| The same, but ignore stores under computed keys in a public table, and any store where the import had a string | Built. An independent test showed a `prepare(order)` that notes its argument and skips its work the next time. The note was sent, and the answer was wrong. |
| The same, but a setter may store nothing else, and may not ask for the value first | Chosen. It is still evidence and no proof: a setter that prepares compiled code, and whose note another function asks for, would mislead it. |

**What has no fix.** A compiled library does not show its state. And an object that the program has put into a package looks like one that the package has made for this process, such as a handle.
Devito's `autotuning` was tried, and is still dropped. An `initializer=` gives the right answer.

## Variables of a child process

| option | why not |
| --- | --- |
| Send every inherited variable | Variables hold secrets and this machine's paths, and a job is stored on every replica. |
| Refuse a kernel that starts a process without them | Nothing shows which variables another program reads. `ls` with `TIME_STYLE` and `cat` with `EDITOR` look the same, and every shell has some. |

Neither was built. `TZ` is sent, and a variable is refused if the command names it or the program has set it. `env=` gives the right answer.

## Sets of strings

Their order follows from a secret that Python draws at each start. `zip(FIELDS, result)` needs the program's order on the nodes.
`name in FIELDS` and `sorted(FIELDS)` need that order left out of the job, or no retry could attach to it. When the job is submitted the two look the same, and on a node `sorted` loops over the set as any other use does.
So such a set is sent in sorted order. That argument covers only jobs that may be retried. For the others, a subclass of `set` that remembers the order has not been tried. To send a program's `PYTHONHASHSEED` was built and undone, since a retry under another one must attach. Sets of numbers [keep their order](bugs/python-set-has-another-order-on-nodes.partly.md).
