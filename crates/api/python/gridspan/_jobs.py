"""Submits a function as a job."""

import operator
import os
import signal
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack
from contextvars import ContextVar
from dataclasses import replace
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy
from numpy.typing import DTypeLike, NDArray

from . import _cells, _crop, _future, _native
from ._by_name import Named
from ._code import Code
from ._errors import InvalidJob, argument
from ._future import Future
from ._kernel import MODULES, TASK, Task
from ._lab import Lab, connect, is_lab
from ._results import Layout, PathName, Result, Shape
from ._survey import Survey
from ._words import may_have_lone_index

# This very interpreter on the nodes that have it, and else the one on their PATH. With one seed for their
# hashes, all kernels order a set alike.
_LAUNCH = (
    'python=$(command -v "$0" || echo python3); export PYTHONHASHSEED="${PYTHONHASHSEED-0}"; '
    'exec "$python" -u -m gridspan._serve "$@"'
)
_NO_SOFTWARE = "none"
_UNSTEADY = (
    "If the program is the same, one of its values differs in each run, such as an array from `numpy.empty` or the "
    "order of a loop over a set: use `zeros` and `sorted`. A `functools.cache` may hold other results too: call "
    "`cache_clear()` before each job. `gridspan.attach` gives the earlier job as it is"
)
_MOST_NAMED = 20
_OfTraces = Literal["concat:su", "concat:segy", "sum:su", "sum:segy", "min:su", "min:segy", "max:su", "max:segy"]
_Outputs = tuple[list[str], dict[str | None, tuple[DTypeLike, tuple[int, ...]]]]
_PLAIN_BYTES: _Outputs = ([], {None: ("u1", ())})

# Set while a lease submits a job that is not to be saved.
unsaved_on: ContextVar[_native.Lease | None] = ContextVar("unsaved_on", default=None)
# Set while a lease submits a job with the software that it has fixed.
fixed_software: ContextVar[_native.Software | None] = ContextVar("fixed_software", default=None)


class Description(NamedTuple):
    """A job, as the native module takes it."""

    options: list[str]
    temporary: list[str]
    futures: list[tuple[str, _native.Client]]
    is_swapped: bool
    survey: _native.Survey | None
    software: _native.Software | None


def submit(
    function: Callable[..., Any] | str | Code,
    *,
    args: tuple[Any, ...] | list[Any] = (),
    kwargs: Mapping[str, Any] | None = None,
    input: PathName | Future | Survey | Iterable[PathName | Future] = (),
    split: str | None = None,
    tasks: int | None = None,
    array: str | Iterable[int] | None = None,
    collect: PathName | Iterable[PathName] = (),
    chunks: Iterable[int] | None = None,
    results: Mapping[str, Result | tuple[Any, ...] | DTypeLike] | None = None,
    dtype: DTypeLike | None = None,
    shape: Shape | None = None,
    reduce: Literal["sum", "min", "max", "concat"] | _OfTraces = "sum",
    regroup: str | Iterable[str] = (),
    windows: bool = False,
    intermediate: bool = False,
    broadcast: Mapping[str, PathName | Future | NDArray[Any]] | None = None,
    crop: Mapping[str, _crop.Crop | Iterable[_crop.Box] | PathName] | None = None,
    incremental: str | None = None,
    modules: str | Iterable[str] = (),
    initializer: Callable[[], object] | str | None = None,
    output: PathName | None = None,
    id: str | None = None,
    env: Mapping[str, str] | None = None,
    chunk_timeout: float | None = None,
    checkpoint_signal: str | signal.Signals | None = None,
    checkpoint_every: float | str | None = None,
    priority: int = 0,
    keep: float | str | None = None,
    cpus: int | Literal["all"] | None = None,
    gpus: float | None = None,
    mem: int | str | None = None,
    sites: str | Iterable[str] = (),
    require: str | Iterable[str] = (),
    skip_failed: int = 0,
    max_failures: int | None = None,
    allow_empty: bool = False,
    allow_missing_programs: bool = False,
    site_builds: bool = False,
    site_files: bool = False,
    check: str | None = None,
    verify: float | Literal["all"] | None = None,
    expect_chunks: int | None = None,
    accept_lost_files: bool = False,
    nodes: int = 1,
    ranks_per_node: int = 1,
    software: PathName | bool | None = None,
    warm: bool = False,
    costs: Iterable[float] | None = None,
    place: PathName | Iterable[float] | Iterable[Iterable[float]] | None = None,
    order: Literal["place", "survey"] | None = None,
    python: str = sys.executable,
    progress_bar: bool | None = None,
    local: bool = False,
    home: PathName | Lab | None = None,
) -> Future:
    """Runs `function` on every chunk, and combines what it returns in a fixed order.

    Give it as `"module:function"`, and each kernel imports that module afresh from its files. Of this program's state it
    then gets only `args` and `kwargs`, which are pickled, and passed after the chunk.

    It returns an array of the result's `shape`; with `windows`, pairs of a place and an array,
    where a place is a first cell or a box such as `numpy.s_[10:90, 20:40]`;
    under `concat`, an array or bytes of any length. A function object travels with whatever it refers to, and with
    those of your own modules that it imports; `modules` names any others. Values that you have changed in
    them go too. Your virtual environment is sent as the job's `software`. With `software=False`, or
    outside one, the nodes need this package under the same version of Python.

    A value that cannot be sent exactly, such as a connection, is refused by name. Make it in `initializer`,
    which each kernel calls once for the job, before its first chunk.

    In place of `dtype`, `shape` and `reduce`, `results` names several arrays, each with a `Result`.
    The function then returns a dictionary of them, and so does the future; `output` is a folder.
    A `Survey` stands for `input` and `split` together, and the job is refused if its files have changed since.
    In place of `input` and `split`, `tasks` runs so many empty chunks. `chunks` runs only those.
    So does `array`, such as `"0-999"` or `range(1000)`, whose tasks see Slurm's variables.

    The files that match `collect` come from the chunks' working folders to yours, or to `output`. With `array` or
    `collect`, `dtype` may be left out: the function then returns bytes or `None`, and the future those bytes joined.

    An input or a broadcast value may be another job's future. This job then waits for that one, and reads its
    result where it lies. With `intermediate`, the outputs stay at the sites for such jobs, and the result is `None`.

    A broadcast value is an array, a path, `"job:ID"` or `"job:ID/RESULT"`. A result of 64 MiB or more is
    mapped from a file: a temporary one, or `output`. `progress_bar` is on in terminals and notebooks by default.
    The other arguments are the options of `gridspan run`.

    `crop` gives a broadcast array a box for each chunk, such as `numpy.s_[10:90, :]`, or a broadcast file a
    `Crop`. The function then finds only its own box in `chunk.arrays`, and its place in `chunk.box(name)`.
    `place` gives each chunk's one to three coordinates, as rows of an array or as a file. With `windows` the outputs are
    combined by place, which `crop` and the traces' coordinates also give, unless `order` is `"survey"`.
    With `incremental`, the name of a series, only the chunks that differ from that series' last job are computed.

    With `checkpoint_signal` or `checkpoint_every`, a function that finds `chunk.notice` true should call `chunk.save`.
    If its node is then taken, the chunk's next attempt finds that value in `chunk.state`.

    With `warm`, the kernels then wait for your next job that has the same modules, software, `env` and
    broadcast names. They keep what their modules hold, and get that job's function and values afresh.

    This returns once the job is committed, or attaches if the same job has this `id`. A different
    job under a used `id` raises `InvalidJob`. If any chunk is skipped, the future raises
    `IncompleteResult`, which holds the array.

    With several `nodes` or `ranks_per_node` it is called in every rank. Only rank 0's chunk has data, and the others
    may return `None`. An environment that is given as `software` must have this package.
    """
    survey = None
    if isinstance(input, Survey):
        if split not in (None, input.split):
            raise InvalidJob(f"split={split!r}: the survey has its own, so leave it out")
        survey = input._native
        split = input.split
        input = input.input
    layout = Layout.of(dtype, shape, output)
    env, has_own_packages = _variables(env), _has_own_packages(software, python)
    if not isinstance(args, (tuple, list)) or not isinstance(kwargs, (Mapping, type(None))):
        raise InvalidJob("args: give a tuple, such as `args=(value,)`, and named arguments as a dictionary in `kwargs=`")
    globs = _words("collect", collect)
    leaves_files = (array is not None or bool(globs)) and dtype is None and not results and reduce in ("sum", "concat")
    if leaves_files:
        reduce = "concat"
    output_options, arrays_out = _PLAIN_BYTES if leaves_files else _outputs(results, reduce, layout)
    if not _takes_bytes(reduce):
        wanted: list[Any] = list(results.values()) if results else [layout.dtype]
        cells = [value[0] if isinstance(value, tuple) else value for value in wanted]
        layout = layout.of_reduction(cells)
    optional: dict[str, object] = {"id": id, "chunk-timeout": chunk_timeout, "priority": priority, "split": split}
    optional.update(incremental=incremental, output=output, tasks=tasks, chunks=_chunk_list("chunks", chunks))
    optional.update(array=_array_list(array), order=order)
    optional.update({"check": check, "verify": verify, "expect-chunks": expect_chunks, "keep": keep})
    optional.update({"max-failures": max_failures, "checkpoint-every": checkpoint_every})
    optional["checkpoint-signal"] = getattr(checkpoint_signal, "name", checkpoint_signal)
    optional.update(regroup=",".join(_words("regroup", regroup)) or None)
    if software is None and (local or python != sys.executable or is_lab(home)):
        software = False
    optional.update(cpus=cpus, gpus=gpus, mem=mem, nodes=nodes, software=_software(software))
    optional["ranks-per-node"] = ranks_per_node
    if optional["software"] not in (None, _NO_SOFTWARE) and python == sys.executable:
        python = "python3"
    with argument("input", "give a string, a future, or a list of strings and futures"):
        several = [input] if isinstance(input, (str, os.PathLike, Future)) else list(input)
        inputs = [each._as_input() if isinstance(each, Future) else os.fsdecode(each) for each in several]
    with argument("broadcast", "give a dictionary of names, each with a path or an array"):
        given = (broadcast or {}).items()
        values = {name: value._as_input() if isinstance(value, Future) else value for name, value in given}
    read = [each for each in (*several, *(value for _, value in given)) if isinstance(each, Future)]
    futures = [(future.id, future._job) for future in read if isinstance(future._job, _native.Client)]
    options = [
        *(f"--{name}={value}" for name, value in optional.items() if value is not None),
        *(f"--input={path}" for path in inputs),
        *(f"--collect={glob}" for glob in globs),
        *(f"--sites={site}" for site in _words("sites", sites)),
        *(f"--require={tag}" for tag in _words("require", require)),
        *output_options,
        *(["--windows"] if windows else []),
        *(["--intermediate"] if intermediate else []),
        f"--skip-failed={skip_failed}",
        *_future.allowances(allow_empty, allow_missing_programs, site_builds, site_files),
        *(["--accept-lost-files"] if accept_lost_files else []),
        *(["--long-lived"] if nodes == ranks_per_node == 1 else []),
        *(["--warm"] if warm else []),
    ]
    options += [f"--env={name}={value}" for name, value in env.items()]

    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="gridspan-")))
        crop_options, cropped = _crop.describe(crop or {}, values, folder)
        options += crop_options
        files, arrays, whole = _broadcast_files(values, cropped, folder)
        if isinstance(function, Code):
            code = function
        else:
            called = Named(function) if isinstance(function, str) else function
            task = Task(called, arrays_out, windows, whole, cropped, _takes_bytes(reduce), leaves_files=leaves_files)
            has_lone_index = windows and may_have_lone_index()
            task = replace(task, args=tuple(args), kwargs=dict(kwargs or {}), has_lone_index=has_lone_index)
            code = Code(task, initializer, _words("modules", modules), env, bool(id or incremental), local, has_own_packages)
            cleanup.callback(code.remove)
        temporary = {**arrays, **code.files}
        files.update(temporary)
        if costs is not None:
            with argument("costs", "give a number for each chunk"):
                (folder / "costs").write_text("".join(f"{float(cost)}\n" for cost in costs))
            options.append(f"--costs={folder / 'costs'}")
        if place is not None:
            options.append(f"--place={_place_file(place, folder)}")
        options += [f"--broadcast={name}={path}" for name, path in files.items()]
        options += ["--", "sh", "-c", _LAUNCH, *_words("python", python)]
        options += ["{}.{}".format(*sys.version_info), *(f"{name}={{{name}}}" for name in files)]
        for option in options:
            with argument(ascii(option), "use names and values in UTF-8"):
                option.encode()
        description = Description(options, [] if local else list(temporary), futures, layout.is_swapped, survey, fixed_software.get())
        if local:
            needs_client = any(path.startswith(("job:", "stage:")) for path in [*files.values(), *inputs])
            job = _native.LocalJob(description, connect(home) if needs_client else None)
            return Future(id or "local", job, layout, progress_bar, cleanup.pop_all().close)
        if lease := unsaved_on.get():
            step = _native.Step(description, lease)
            return Future(step.id, step, layout, progress_bar)
        client = connect(home)
        try:
            name = client.submit(description)
        except InvalidJob as refusal:
            if not any(f"the file `{name}` is new or has changed" in str(refusal) for name in (TASK, MODULES)):
                raise
            sent = f". Of your modules' values, this job sends {', '.join(code.changed[:_MOST_NAMED])}" if code.changed else ""
            raise InvalidJob(f"{refusal}{sent}. {_UNSTEADY}") from None
        return Future(name, client, layout, progress_bar)


def attach(
    id: str,
    *,
    dtype: DTypeLike | None = None,
    shape: Shape | None = None,
    output: PathName | None = None,
    progress_bar: bool | None = None,
    home: PathName | Lab | None = None,
) -> Future:
    """The result of a job that was submitted earlier, from Python or otherwise.

    Named results need no `dtype` or `shape`.
    """
    return Future(_id(id), connect(home), Layout.of(dtype, shape, output), progress_bar)


def resume(
    id: str,
    *,
    dtype: DTypeLike | None = None,
    shape: Shape | None = None,
    skip_failed: int | None = None,
    max_failures: int | None = None,
    allow_empty: bool = False,
    allow_missing_programs: bool = False,
    site_builds: bool = False,
    site_files: bool = False,
    output: PathName | None = None,
    progress_bar: bool | None = None,
    home: PathName | Lab | None = None,
) -> Future:
    """Carries on a failed or cancelled job, with the function that it was submitted with.

    Chunks that were finished are not computed again, unless their input has changed.
    """
    layout = Layout.of(dtype, shape, output)
    allowed = _future.allowances(allow_empty, allow_missing_programs, site_builds, site_files)
    return _future.resume(connect(home), _id(id), layout, progress_bar, skip_failed, max_failures, allowed)


def fetch_partial(
    id: str,
    *,
    dtype: DTypeLike | None = None,
    shape: Shape | None = None,
    home: PathName | Lab | None = None,
) -> tuple[Any, list[int]]:
    """What has been saved of a job so far, and the numbers of the chunks that it lacks."""
    return _future.preview(connect(home), _id(id), Layout.of(dtype, shape))


def fetch_range(
    id: str,
    start: int = 0,
    stop: int | None = None,
    *,
    dtype: DTypeLike,
    name: str | None = None,
    home: PathName | Lab | None = None,
) -> Any:
    """The cells from `start` to `stop` of a saved result, or of the one with this name.

    Only those are fetched. They are counted in `dtype`, and come as a flat, read-only array.
    """
    with argument("dtype", "give a NumPy type, such as numpy.float32"):
        cell = numpy.dtype(dtype)
    with argument("start and stop", "give numbers of cells, from 0"):
        first = operator.index(start) * cell.itemsize
        end = None if stop is None else operator.index(stop) * cell.itemsize
        if not all(0 <= bound < 2**64 for bound in (first, end or 0)):
            raise ValueError("one is out of range")
    return Layout(cell, None, None).part(*connect(home).part(_id(id), name, first, end))


def remove(id: str, *more: str, home: PathName | Lab | None = None) -> None:
    """Frees the ids of jobs that have ended, and drops their results or their kept work."""
    connect(home).remove([_id(each) for each in (id, *more)])


def _id(id: object) -> str:
    if not isinstance(id, str):
        raise InvalidJob(f"id={id!r}: give a job's id as a string, such as `future.id`")
    return id


def _words(name: str, value: PathName | Iterable[PathName]) -> list[str]:
    with argument(name, "give a string, or a list of strings"):
        several = [value] if isinstance(value, (str, os.PathLike)) else value
        return [os.fsdecode(word) for word in several]


def _place_file(place: Any, folder: Path) -> str:
    """The user's own file, or one in `folder` that has the rows of their array."""
    if isinstance(place, (str, os.PathLike)):
        return os.fsdecode(place)
    with argument("place", "give one to three numbers for each chunk, or a file's path"):
        rows = numpy.asarray(place if hasattr(place, "__array__") else list(place), dtype=float)
        lines = [" ".join(repr(float(coordinate)) for coordinate in numpy.atleast_1d(row)) for row in rows]
    (folder / "places").write_text("".join(f"{line}\n" for line in lines))
    return str(folder / "places")


def _array_list(array: str | Iterable[int] | None) -> str | None:
    if isinstance(array, range) and array and array.step > 0:
        return f"{array[0]}-{array[-1]}:{array.step}"
    return array if isinstance(array, str) else _chunk_list("array", array)


def _chunk_list(name: str, chunks: Iterable[int] | None) -> str | None:
    with argument(name, "give the numbers of some chunks, such as a list or a range"):
        if chunks is None:
            return None
        numbers = list(chunks)
        if any(isinstance(number, (bool, numpy.bool_)) for number in numbers):
            raise TypeError("it is a mask")
        return ",".join(str(operator.index(number)) for number in numbers)


def _software(software: PathName | bool | None) -> str | None:
    if software is None:
        return sys.prefix if Path(sys.prefix, "pyvenv.cfg").exists() else None
    if software is False:
        return _NO_SOFTWARE
    if software is not True:
        with argument("software", "give a path, or True for this virtual environment"):
            return os.fsdecode(software)
    if not Path(sys.prefix, "pyvenv.cfg").exists():
        raise InvalidJob(
            f"software=True sends a virtual environment, and {sys.prefix} is not one: make one with "
            "`python -m venv`, or give the path of what `conda pack` wrote"
        )
    return sys.prefix


def _broadcast_files(
    broadcast: Mapping[str, PathName | NDArray[Any]], cropped: Mapping[str, str], folder: Path
) -> tuple[dict[str, str], dict[str, str], dict[str, type[NDArray[Any]]]]:
    """The paths of the user's files; those of the arrays, which are written to `folder`; and whole arrays' classes."""
    files, arrays, classes = {}, {}, {}
    with argument("broadcast", "give a dictionary of names, each with a path or an array"):
        for number, (name, value) in enumerate(broadcast.items()):
            if name in (TASK, MODULES) or "=" in name:
                raise ValueError(f"`{name}` cannot be a name")
            if isinstance(value, (str, os.PathLike)):
                files[name] = os.fspath(value)
                continue
            kind = _cells.class_to_broadcast(name, value, name in cropped)
            if name in cropped:
                arrays[name] = str(folder / f"{number}.cells")
                numpy.asarray(value).tofile(arrays[name])
            else:
                arrays[name] = str(folder / f"{number}.npy")
                numpy.save(arrays[name], value, allow_pickle=False)
                classes[name] = kind
    return files, arrays, classes


def _variables(env: Mapping[str, str] | None) -> dict[str, str]:
    # The C library reads it for every local time, where no guard can refuse that.
    zone = {"TZ": os.environ["TZ"]} if "TZ" in os.environ else {}
    with argument("env", "give a dictionary of names and values"):
        return {**zone, **(env or {})}


def _has_own_packages(software: PathName | bool | None, python: str) -> bool:
    """Whether the kernels' Python may have packages that this one lacks."""
    return python != sys.executable or software not in (None, True)


def _takes_bytes(reduce: str) -> bool:
    """Whether outputs have any length, and the dtype only says how to show the result's bytes."""
    return reduce == "concat" or str(reduce).endswith((":su", ":segy"))


def _outputs(results: Mapping[str, Any] | None, reduce: str, layout: Layout) -> _Outputs:
    """The options that describe the job's results, and the same for its kernels."""
    if not results:
        if layout.dtype is None:
            raise InvalidJob("dtype: give the result's dtype and shape, or name several with results=")
        if _takes_bytes(reduce):
            return [f"--reduce={reduce}"], {None: (layout.dtype, layout.shape or ())}
        options = [f"--reduce={layout.reduced_by(reduce)}", f"--shape={layout.sizes()}"]
        return options, {None: (layout.dtype, layout.shape or ())}
    if layout.dtype is not None or layout.shape is not None or reduce != "sum":
        raise InvalidJob("results: each has its own dtype, shape and reduce, so leave those out")
    options = []
    arrays: dict[str | None, tuple[DTypeLike, tuple[int, ...]]] = {}
    with argument("results", 'give a dictionary such as {"image": ("f4", (401, 101)), "misfit": "f8"}'):
        for name, value in results.items():
            result = Result(*value) if isinstance(value, tuple) else Result(value)
            own = Layout.of(result.dtype, result.shape)
            sizes = f":{'x'.join(map(str, own.shape))}" if own.shape else ""
            options.append(f"--result={name}={own.reduced_by(result.reduce)}{sizes}")
            arrays[name] = (numpy.dtype(own.dtype).newbyteorder("<"), own.shape or ())
    return options, arrays
