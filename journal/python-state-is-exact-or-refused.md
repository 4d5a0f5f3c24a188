# A Python function's state is sent exactly, or is refused

**The problem.** A job must give what a direct call of its function gives. The nodes import the user's modules and are sent what differs from a fresh
import, which is exact for whatever can be read and pickled. For the rest, each outside test had added a rule. A cached result that could not be
sent was computed again, unless it held a setting's old value. A cached call that returned `None` was run again, and its changes to the user's objects were
taken back. Twelve scripts were open, and four of them were wrong answers that the taking back had itself caused. Two programs can show the same
evidence and need opposite things: a cached `None` is an answer in one, and in the other means that a library has been prepared.

## The options

| | for | against |
| --- | --- | --- |
| Import afresh and send nothing, as Ray and Dask do, with a guard for plain values | by a review's estimate, 900 fewer lines | Patched classes, caches and objects changed in place travel rightly today. Without the comparison they would be dropped in silence, and with it little code goes. Not built. |
| Add rules | no program is refused | Each rule had moved the error to another program. |
| Keep the comparison, and refuse what it cannot send | no guess decides a result | Some programs that were right by luck need an `initializer=`. **Chosen.** |

## What was decided

**A refusal waits for a use where the program may be innocent.** Most modules hold something that cannot be sent and that the function never touches. So a kernel
gets a stand-in, and any use of it raises an error with the value's name. The use is also noted, so `except Exception` cannot turn it into a result. A cache gets a token
in the entry's place, which is cleared and evicted as the entry would be. What the program has plainly changed is refused at once, before anything is submitted.
Only `type(x)` and `is` can look at a stand-in unnoticed.

**The initializer runs after the state has arrived,** so the job equals `initializer(); function(chunk)`. To send nothing when there is an initializer would drop
`settings.DT = 0.002` from a program that added one for its database. To run it in the fresh import too would undo it whenever the program had not called it.

**Compiled objects are refused unless their kind is known to show all its state.** Before, they were accepted unless a difference showed, and `bz2`'s count of bytes
was found by reading the object's memory. A missing entry in the table now costs a refusal, where it cost a wrong answer.

**A value that differs at every import is refused on use.** To keep each kernel's own lost `solver.SEED = 5`. To send the program's would give all kernels one temporary
folder and the same random numbers, and a module with `T0 = time.time()` could never attach to its job. The first plan was to refuse every such value, which would have refused
each Numba function, whose pickle holds a random id. So what lies within an installed package's own objects is that package's affair.

**Each kernel compares its own import with the fresh ones,** and refuses what differs: a coin can fall alike twice, and a module can read the host's name. At first it did so only if the
import drew random numbers, to spare `os.cpu_count()`, where users want the node's. That was a wrong guess: an outside test soon had a module take its settings from the host's name, and got a wrong answer.

**A variable is refused, and not sent.** To send those that the code names would be exact, but would carry a password to other sites unasked. A kernel gets their names, and four bytes of a digest
of each that the program has set.

**A cached call with no answer is refused, even if it only changes the user's modules.** Its entry could be sent exactly. But what it did to a library would then be missing
with no error, and nothing tells the two apart. "No answer" is read from the bytecode: every return gives one constant, or a call with no arguments gave `None`.

**A script's class is rebuilt without the user's hooks,** such as `__init_subclass__`. Before, they ran again and every object of the modules was put back.

**A retry still compares everything.** To leave caches or an `empty` array out of a job's identity would attach to a job that may give another result. The refusal names the values.

## What it gained

The package has about as many lines as before: the refusals, the initializer and the table replace the replays. `test_state.py` tries 36 kinds of state in 8 places, changed
and not, and demands the direct result or a refusal that names the value and that an initializer cures. A module with Numba, Devito, SymPy and SciPy objects at its top level,
a thread pool and a `ctypes` function gave the direct results, whether or not the program had used them first.

## Stand-ins for default arguments, which were taken back

An unused default such as the home folder refuses the whole job. Replacing such defaults with stand-ins, which fail only when they are used, gave a wrong answer within minutes: the defaults are compared as one tuple,
so a `None` beside the one that differed became a stand-in too, and `mute is None` was false. The function gave 3 when called, and 0 in the job. The refusal came back, until the next section's spares.

## A node's import is mended, and no longer only compared

The comparison on the nodes left out arrays, to save reading them, and the standard library's objects, and it did not notice a longer list or a further key. Each was a wrong answer.

| | for | against |
| --- | --- | --- |
| Compare all, and refuse what differs | least code | A table from `numpy.sin` can differ in its last bit between processors, so a sound job would fail at some sites. |
| Always send the program's arrays | exact | A module that loads a gigabyte would send it with every job. |
| Compare all, and carry spares of plain values and of 16 MiB of arrays | `os.cpu_count()`, the home folder and tables give the direct call's result | Each kernel hashes its modules' arrays once. **Chosen.** |

What has no spare becomes a stand-in. If its holder can take none, as a tuple or a function's defaults cannot, the holder becomes one, and so on up to the module. So nothing unused refuses a job.

**A process that the user's code starts** is refused while a variable that the program has set is missing, since nothing tells which it reads. To send those would carry off whatever `load_dotenv()` has read.
To refuse every start would stop Devito's compiler in any program whose packages set a variable, so what installed packages start or read is their own affair, as all their state is.
A variable that the program merely inherited is not its state, and unless the command names it, a subprocess gets the node's, as under `gridspan run`.

**`type(x)` asks a stand-in nothing.** To delete the name in its place would let `hasattr` and `dict.get` give wrong answers. To send the program's `time.time()` would keep every such module's job from attaching after a crash, and would not help a socket.
To refuse any job that has both a stand-in and a `type` would refuse many sound ones. So in such a kernel, the user's code that names `type` gets a subclass of it, which refuses stand-ins and otherwise passes for the original.

## Details, as of release 0.5

### State that cannot be sent

Nothing is approximated. A value that cannot be sent exactly is named, in `InvalidJob` at once or in `JobFailed` when a kernel uses it.
Pass what it is made from as an argument, or make it in an `initializer`:

```python
def connect():
    solver.WELLS = sqlite3.connect("/data/wells.db")

gridspan.submit(solver.shot, initializer=connect, input="survey.sgy", split="segy:fldr", dtype="f8", shape=1)
```

Each kernel calls it once for the job, after your modules have got their values and before its first chunk, also under `local=True`.

| what is refused | when | what else you can do |
| --- | --- | --- |
| a connection, a lock or another value that cannot be pickled, which your program has made or changed | at once; with an initializer, if the old value is used | |
| a compiled object that hides its state, such as a socket or a decompressor, even one that the import makes | if it is used | |
| a number, a string or a generator that differs at every import, such as a process id, `time.time()` or an unseeded generator | if it is used | seed a generator from `chunk.number` |
| an object that a node's import makes otherwise, such as a set, a date or an array of another shape. Numbers, strings, paths and up to 16 MiB of arrays get your program's values instead, `os.cpu_count()` too | if it is used | make it in the function |
| a variable that your program has set or removed, or that your code names and the node lacks | if your code reads it, or names it in a command. One that you have changed, also if your code starts any process | give it in `env=` |
| two overlapping views of cells that no plain array owns, as after `numpy.frombuffer` | at once | `copy()` one |
| a cached result that cannot be pickled or belongs to its process, such as a compiled operator | if that call is made | `cache_clear()` before the job |
| a call that is cached only for what it does, and that your program has made | if that call is made | make it only in the initializer |

**A retry under an `id` attaches only if your modules hold the same,** and its refusal names the values that it would send. An array from `numpy.empty`
differs in each run, and so does a list that was filled from a set of strings. Use `zeros` and `sorted`, and clear caches before each job.
