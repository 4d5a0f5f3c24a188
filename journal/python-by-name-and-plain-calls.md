# Python by name, and plain calls

**The problem.** A function object travels with its program's state, and 4,000 lines find out what that state is. Every search found another way in which they were inexact.
And users who wanted values in and out wrote an adapter that made a job of each call: 32 calls took 2.1 times a pool of processes, and an xarray stack 38 times.

## By name

`submit("module:function", args=…)` pickles the arguments with plain `pickle`, copies the user's own files, and does nothing else. It reuses the kernel of the other form, with an empty list of edits, so it costs 70 lines.

- **A warm kernel could have carried state over.** One that has served a function object has NumPy's modes and a package's tables as that program had them, and with no own modules nothing told the two jobs apart. So a job by name always sends a marker among its modules, which also holds its initializer.
- **The guard on unsent files stays.** A fresh import on the user's machine would find a table beside the module. Without the guard it would pass for absent.
- **Things of the script's are refused,** since no node imports the script. Importing it, as `multiprocessing` does under `spawn`, would run its top level on every node.

Of the four scripts that showed the other form to be inexact:

| case | what was done |
| --- | --- |
| a package picks its variables from a listing | refused. The first try refused the listing itself, and an older test caught that: packages copy the environment and never read it. Now the listing has a stand-in, which refuses when it is used |
| Numba's frozen cells in a comprehension, a tuple, a ufunc or a parallel loop | refused. The first three were simply not looked at. In the last, and in comprehensions, two fresh compilations differed by an address, so the check gave up |
| a set of strings has another order | open. A refusal at the first loop would also refuse `sorted`, and to send the order would make every retry another job |
| a child process lacks an inherited variable | open. Every shell has variables that a node lacks, so a refusal would end every kernel that starts a program |

## Plain calls

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how values come early | the job's preview, asked for when more chunks have been computed than delivered, in at most a tenth of the time | a job for each call, which the scheduler's 100 to 300 jobs a second would bound. A new stream from nodes to the client, which would be a second way to deliver |
| how arguments travel | one file, cropped by chunk, so a node gets only its own calls | a broadcast of all, which multiplies the bytes by the hosts |
| how code travels | the user's functions and classes are lifted out of each pickle into a list, which goes the exact way. Both directions refer to it by number, so `isinstance` holds for what comes back | cloudpickle alone, which silently drops a global that the program has changed in a module |
| when the state is read | at each `submit`. Calls share a job only if the digests of their state agree | when the batch leaves, which would give a loop that changes a global its last value |

**Reading the state for each call is dear once an installed package is involved:** 145 ms a call under a profiler on a loaded machine, two fifths of it in comparing the package's values. Dask submits 70 calls for one stack.
Three cheaper ways were weighed. To send no settings for an installed function is what process pools do, but it is silently inexact. To read them once a batch misses a `with` block between two calls.
So calls without own code share one look only if they come from the same running call of the user's into a package, such as one `compute()`. The user's code cannot have gone on in between.

## The figures

`scripts/time-python-calls` on a quiet machine of 32 cores, at 9be0466d: four slots beside four processes, in turn, as medians of three rounds in each of three runs. The third run's host was busy.

| | a pool of processes | Gridspan | over the pool | required |
| --- | --- | --- | --- | --- |
| one empty call | 1 ms | 80, 83, 93 ms | | |
| 32 calls of 0.5 s | 4.01 s | 4.26, 4.58, 4.36 s | 1.06 to 1.14 | 1.2 |
| an xarray stack of 36 MB | 0.46, 0.38, 0.61 s | 3.5, 3.1, 5.5 s | **7.7 to 9.0** | 3 |
| 100,000 empty calls, in chunks of 1,000 | 0.065 s | 3.1 s | 48 | |

The last row had a future and a pickle for each item. A chunk of a `map` is now one call, which took 1.0 s on a loaded machine, and was not timed again on a quiet one.

**The stack misses.** Dask makes seven rounds of it, and about 190 MB pass through the program. Each round is a job whose arguments and values are both saved on a majority. An unsaved job that takes crops would avoid that.
Two of twelve stacks took 20 s, by [a stall of 15 s on a cropped file's tiles](bugs/two-gateways-wait-for-each-others-tiles.md), which has since been fixed.
