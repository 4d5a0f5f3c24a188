"""The side that runs on the nodes."""

import functools
import math
import mmap
import operator
import os
import pickle
import struct
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO, Literal

import numpy
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _absent, _boxes, _cells, _chunk_file, _crop, _environ, _native, _restore, _subclasses, _warm, _words
from ._modes import Modes

# The names under which `submit` broadcasts the function and the user's own modules.
TASK, MODULES = "gridspan-task", "gridspan-modules"
# Among those modules, the file that says which to import, and tells their states apart.
CHANGES = "gridspan-changes.pickle"
# Set for a kernel that is handed its chunks one by one.
_LONG_LIVED = "GRIDSPAN_LONG_LIVED"


@dataclass(frozen=True)
class Chunk:
    """One piece of the input."""

    number: int
    """From 0, and the same in a job on a subset as in one on all the chunks."""
    chunks: int
    """How many the whole input has, or 0 in an incremental job."""
    site: str
    data: memoryview
    """Its bytes, read-only. Copy whatever must outlast this chunk."""
    files: Mapping[str, Path]
    """Where the job's broadcast files are on this node, by name."""
    arrays: Mapping[str, NDArray[Any]] = field(repr=False)
    """The job's broadcast arrays, by name. They are read-only, and a host's kernels share them.
    Of one that is cropped, this is only the chunk's box."""
    _input: _chunk_file.ChunkFile = field(repr=False)
    _output: BinaryIO = field(repr=False)
    _byte_order: Literal["<", ">", "|"] = field(default="<", repr=False)
    """That of the cells that it writes. With `|` it is their dtype's own."""

    @property
    def path(self) -> str:
        """A file with its bytes, for libraries and programs that want one. Only read it."""
        return self._input.path()

    @property
    def notice(self) -> bool:
        """Whether the node has asked for a checkpoint since the last `save`."""
        return _source().has_notice()

    @property
    def state(self) -> Any:
        """What was last given to `save` for this chunk, perhaps on another node, or `None`. Each use reads it anew."""
        path = _source().state()
        if path is None:
            return None
        with open(path, "rb") as file:
            return pickle.load(file)

    def save(self, state: object) -> None:
        """Takes a checkpoint of any value that can be pickled. Carry on afterwards: the node stops you if it must.

        It does nothing unless the job has `checkpoint_signal` or `checkpoint_every`.
        """
        draft = _source().draft()
        if draft is not None:
            with open(draft, "wb") as file:
                pickle.dump(state, file, pickle.HIGHEST_PROTOCOL)
            _source().declare_draft()

    def box(self, name: str | None = None) -> tuple[slice, ...]:
        """Where this chunk's part of a cropped array lies in the whole: a slice for each axis.

        With no name, where the chunk itself lies in its Zarr array.
        """
        return _crop.box_of(name)

    def array(self, dtype: DTypeLike) -> NDArray[Any]:
        """The bytes as an array, without a copy."""
        return numpy.frombuffer(self.data, dtype)

    def write(self, cells: ArrayLike, dtype: DTypeLike) -> None:
        """Appends cells to the chunk's output, little-endian as the reducers take them.

        Only a function whose job concatenates a big-endian `dtype` writes big-endian cells.
        A float is not cut to an integer, nor an integer wrapped.
        """
        self._output.write(self._converted(cells, dtype).reshape(-1).view("u1").data)
        # Python drops an error that comes only when an abandoned loop is cleared away.
        self._output.flush()

    def _converted(self, cells: ArrayLike, dtype: DTypeLike) -> NDArray[Any]:
        return _cells.converted(cells, numpy.dtype(dtype).newbyteorder(self._byte_order))

    def write_window(self, first_cell: int, cells: ArrayLike, dtype: DTypeLike) -> None:
        """Appends one window, for a job with windows. They ascend and do not overlap."""
        self._output.write(struct.pack("<QQ", first_cell, numpy.size(cells)))
        self.write(cells, dtype)


class _WatchedChunk(Chunk):
    """Notes whether its output has been written."""

    def write(self, cells: ArrayLike, dtype: DTypeLike) -> None:
        super().write(cells, dtype)
        vars(self)["_is_written"] = True


_source = functools.cache(_native.Chunks)
# The variables that came with the last chunk.
_variables: set[str] = set()
# What was standard output, if it has been set aside.
_first_output: list[int] = []


def set_output_aside() -> None:
    """Keeps what is printed out of the result: a kernel with one chunk has its output on standard output."""
    _first_output.append(os.dup(1))
    os.dup2(2, 1)


def next_job() -> bool:
    """For a script that is run with `--warm`, after `chunks()`: whether its user's next job is here.

    That job's broadcast files are at the same paths, so open them again.
    """
    return _source().next_job()


def chunks(
    files: Mapping[str, Path] | None = None, arrays: Mapping[str, NDArray[Any]] | None = None
) -> Iterator[Chunk]:
    """For a script that is a kernel of `gridspan run --long-lived`: each chunk that it is given.

    To ask for a chunk declares that the last one's output is complete, so each must be written to before that.
    For one that has no output, call `chunk.write([], dtype)`.
    """
    for chunk in _chunks(_WatchedChunk, files, arrays):
        yield chunk
        if "_is_written" in vars(chunk):
            _source().declare_empty()
        elif _LONG_LIVED in os.environ:
            # Nothing tells a script that drops this chunk from one that means to write it later.
            raise RuntimeError(
                f"chunk {chunk.number} has not been written, and asking for the next would save its output as empty: "
                "finish each chunk within the loop, with `chunk.write([], dtype)` if it has no output"
            )
        # The node must see a result that has gone there by mistake.
        with suppress(AttributeError, ValueError):
            sys.stdout.flush()


def _chunks(
    kind: type[Chunk], files: Mapping[str, Path] | None, arrays: Mapping[str, NDArray[Any]] | None
) -> Iterator[Chunk]:
    source, site = _source(), os.environ["GRIDSPAN_SITE"]
    while taken := source.take():
        number, count, input, output, variables = taken
        if _first_output and _LONG_LIVED not in os.environ:
            output = _first_output[0]
        while _variables:
            os.environ.pop(_variables.pop(), None)
        _variables.update(name for name, _ in variables)
        os.environ.update(variables, GRIDSPAN_CHUNK=str(number), GRIDSPAN_CHUNKS=str(count))
        if not count:
            del os.environ["GRIDSPAN_CHUNKS"]
        has_data = os.fstat(input).st_size > 0
        data = memoryview(mmap.mmap(input, 0, access=mmap.ACCESS_READ) if has_data else b"")
        with open(output, "wb", closefd=False) as sink, closing(_chunk_file.ChunkFile(input, data)) as file:
            yield kind(number, count, site, data, files or {}, arrays or {}, file, sink)


@dataclass(frozen=True)
class Task:
    """What `submit` sends to the nodes."""

    function: Callable[..., Any]
    results: Mapping[str | None, tuple[DTypeLike, tuple[int, ...]]]
    """The type and shape of each named result, or under `None` of the only one."""
    windows: bool
    arrays: Mapping[str, type[NDArray[Any]]]
    """The names of the broadcast files that hold arrays, and the arrays' classes."""
    cropped: Mapping[str, str]
    """The names and the dtypes of those that are cropped."""
    is_concatenated: bool = False
    initializer: Callable[[], object] | None = None
    has_lone_index: bool = False
    """Whether the user's code may have a box such as `numpy.s_[2]`, which is the same value as a first cell."""
    leaves_files: bool = False
    """Whether the job is an array or collects files, so that the function need return nothing."""
    argv: tuple[str, ...] | None = None
    """The program's `sys.argv`, if the user's code can read it."""
    script_names: tuple[str, ...] = ()
    """The names of the script's globals, if the user's code can look at `__main__`."""
    subclasses: _subclasses.Families = ()
    modes: Modes | None = field(default_factory=Modes.here)
    """`None` leaves the kernel's own."""
    args: tuple[Any, ...] = ()
    """What the function is given after the chunk."""
    kwargs: Mapping[str, Any] = field(default_factory=dict)

    def serve(self, files: Mapping[str, Path], is_warm: bool) -> bool:
        """Returns false, without having asked for a chunk, if the job needs a new kernel."""
        sys.argv[:] = self.argv or sys.argv[:1]
        if self.modes is not None and not self.modes.adopt():
            return False
        _environ.start_job()
        _subclasses.arrange(self.subclasses)
        _restore.script_names[:] = self.script_names
        if self.initializer is not None:
            if not is_warm:
                self.initializer()
            elif not _warm.changes_nothing(self.initializer):
                return False
        self._compute(files)
        return True

    def _compute(self, files: Mapping[str, Path]) -> None:
        arrays = {name: numpy.load(files[name], "r").view(kind) for name, kind in self.arrays.items()}
        for chunk in _chunks(Chunk, files, arrays):
            if self.is_concatenated:
                joined = numpy.dtype(self.results[None][0])
                chunk = replace(chunk, _byte_order="|" if joined.kind == "V" else ">" if _is_big_endian(joined) else "<")
            boxes = {name: _crop.load(files[name], dtype, chunk.box(name)) for name, dtype in self.cropped.items()}
            output = self.function(replace(chunk, arrays={**arrays, **boxes}), *self.args, **self.kwargs)
            _absent.check()
            if output is None and (self.leaves_files or os.environ.get("GRIDSPAN_RANK", "0") != "0"):
                continue
            if output is None:
                raise TypeError("the function returned None: it must return the chunk's output")
            if None in self.results:
                dtype, shape = self.results[None]
                # Cells in the wrong order would pass every later check.
                if not self.windows and _axes(shape) > 1 and _axes(numpy.shape(output)) > 1:
                    if self.is_concatenated:
                        _check_concatenated(numpy.shape(output), shape)
                    else:
                        _shaped("result", _cells.plain(output).squeeze(), tuple(it for it in shape if it > 1))
                elif not self.windows and self.is_concatenated and _is_one_column(numpy.shape(output), shape):
                    _check_concatenated(numpy.shape(output), shape)
                self._write(chunk, output, dtype, shape, 0)
            else:
                self._write_named(chunk, output)
            # A generator of windows has run only now.
            _absent.check()

    def _write_named(self, chunk: Chunk, output: Any) -> None:
        if not isinstance(output, Mapping) or output.keys() != self.results.keys():
            got = list(output) if isinstance(output, Mapping) else type(output).__name__
            raise TypeError(f"the function returned {got}: return a dictionary of {list(self.results)}")
        first_cell = 0
        for name, (dtype, shape) in self.results.items():
            value, size = output[name], math.prod(shape)
            if self.windows:
                # A result that a chunk fills is one window.
                is_whole = isinstance(value, numpy.ndarray) or numpy.isscalar(value)
                value = [(0, _shaped(name, value, shape))] if is_whole else _within(name, value, size)
            self._write(chunk, value if self.windows else _shaped(name, value, shape), dtype, shape, first_cell)
            first_cell += size

    def _write(self, chunk: Chunk, output: Any, dtype: DTypeLike, shape: tuple[int, ...], first_cell: int) -> None:
        if self.windows:
            boxes = []
            for first, cells in output:
                if _boxes.is_box(first):
                    boxes.append(_boxes.rows(first, chunk._converted(cells, dtype), shape, first_cell))
                    continue
                _check_window(first, numpy.shape(cells), shape, self.has_lone_index)
                if boxes:
                    flat = chunk._converted(cells, dtype).reshape(-1)
                    boxes.append(_boxes.rows(slice(first, first + flat.size), flat, (math.prod(shape),), first_cell))
                else:
                    chunk.write_window(first_cell + first, cells, dtype)
            chunk._output.writelines(records.data for records in _boxes.in_order(boxes))
            chunk._output.flush()
        elif _cells.are_bytes(output):
            if _is_big_endian(dtype) and not self.is_concatenated:
                raise TypeError("bytes are reduced as little-endian cells, and the dtype is not: return an array")
            chunk.write(numpy.frombuffer(output, "u1"), "u1")
        else:
            chunk.write(output, dtype)


def _is_big_endian(dtype: DTypeLike) -> bool:
    return numpy.dtype(dtype).str.startswith(">")


def _axes(shape: tuple[int, ...]) -> int:
    """Those of more than one cell. A size of -1 is one that is not known yet."""
    return sum(size > 1 or size < 0 for size in shape)


def _steps(shape: tuple[int, ...], below: int) -> set[int]:
    """How many cells lie between one row and the next, one plane and the next, and so on."""
    return {step for axis in range(len(shape)) if 1 < (step := math.prod(shape[axis + 1 :])) < below}


def _is_one_column(given: tuple[int, ...], shape: tuple[int, ...]) -> bool:
    return len(given) == len(shape) == _axes(shape) > 1 and given[0] == shape[0]


def _check_concatenated(given: tuple[int, ...], shape: tuple[int, ...]) -> None:
    """The result's shape may join axes of a chunk's array, or split them, but not cut across them."""
    ours, theirs = _steps(given, math.prod(given)), _steps(shape, math.prod(given))
    # Such as (samples, traces) for (samples, all traces), whatever the number of chunks.
    is_column = len(given) == len(shape) and given[0] == shape[0] > 1 and given[1:] != shape[1:]
    if is_column and all(given) or not (ours <= theirs or theirs <= ours):
        raise ValueError(f"the output has the shape {given}, which is no part of {shape}: transpose it, or ravel it")


def _within(name: str | None, windows: Any, size: int) -> Any:
    """One at a time, since a generator may give them all in one buffer."""
    for first, cells in windows:
        if not _boxes.is_box(first) and not 0 <= first <= size - numpy.size(cells):
            raise ValueError(f"a window of `{name}` lies outside it: keep to its {size} cells")
        yield first, cells


def _is_part_with_gaps(given: tuple[int, ...], shape: tuple[int, ...]) -> bool:
    """As a column of an image is."""
    if len(given) != len(shape) or any(map(operator.gt, given, shape)):
        return False
    after = next((axis + 1 for axis, size in enumerate(given) if size > 1), len(given))
    return 0 not in given and given[after:] != shape[after:]


def _check_window(first: int, given: tuple[int, ...], shape: tuple[int, ...], has_lone_index: bool) -> None:
    """A window's cells follow one another, so one with several axes must consist of whole rows."""
    if len(shape) > 1 and given == shape[1:] and 0 < first < shape[0] and first % math.prod(given):
        raise ValueError(
            f"a window at cell {first} would straddle two rows of {shape}: for the row write `numpy.s_[{first}, :]`, "
            "and otherwise return two windows"
        )
    may_be_row = _axes(shape) > 1 and given == shape[1:] and 0 < first < shape[0]
    if may_be_row and (has_lone_index or _words.has_loaded_lone_index()):
        raise ValueError(
            f"{first} may be a first cell or a row of {shape}, since `numpy.s_[N]` is the number N, and your code may "
            "have it or lies in no file: give the row as `numpy.s_[N, :]`"
        )
    is_cut = _is_part_with_gaps(given, shape)
    if _axes(given) > 1 and _axes(shape) > 1:
        steps = _steps(given, math.prod(given))
        is_cut = is_cut or not steps <= _steps(shape, math.prod(given)) or first % max(steps, default=1) != 0
    if is_cut:
        raise ValueError(
            f"a window of the shape {given} at cell {first} is not whole rows of {shape}: "
            "return a window for each row, or ravel it if its cells do follow one another"
        )


def _shaped(name: str | None, value: Any, shape: tuple[int, ...]) -> NDArray[Any]:
    array = _cells.plain(value)
    if array.shape != shape and (array.ndim > 1 or array.size != math.prod(shape)):
        raise ValueError(f"`{name}` has the shape {array.shape}: return one of {shape}, as the job says")
    return array
