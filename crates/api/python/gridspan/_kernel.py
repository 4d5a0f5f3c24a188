"""The side that runs on the nodes."""

import functools
import math
import mmap
import operator
import os
import struct
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO, Literal

import numpy
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _absent, _boxes, _crop, _environ, _native, _restore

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
    _input: int = field(repr=False)
    _output: BinaryIO = field(repr=False)
    _byte_order: Literal["<", ">"] = field(default="<", repr=False)

    @property
    def path(self) -> str:
        """A file with its bytes, for libraries and programs that want one. Only read it."""
        return f"/proc/{os.readlink('/proc/self')}/fd/{self._input}"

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
        array, wanted = _plain(cells), numpy.dtype(dtype).newbyteorder(self._byte_order)
        if array.size and array.dtype.kind not in {"c": "biufc", "f": "biuf"}.get(wanted.kind, "biu"):
            raise TypeError(f"the cells are {array.dtype}, and the job's are {wanted}")
        if array.size and wanted.kind in "iu" and not numpy.can_cast(array.dtype, wanted):
            low, high, room = int(array.min()), int(array.max()), numpy.iinfo(wanted.name)
            if low < room.min or high > room.max:
                raise ValueError(f"cells from {low} to {high} do not fit in {wanted}: use a wider dtype")
        return numpy.asarray(array, wanted, order="C")

    def write_window(self, first_cell: int, cells: ArrayLike, dtype: DTypeLike) -> None:
        """Appends one window, for a job with windows. They ascend and do not overlap."""
        self._output.write(struct.pack("<QQ", first_cell, numpy.size(cells)))
        self.write(cells, dtype)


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
    """For a script that is a kernel of `gridspan run --long-lived`: each chunk that it is given."""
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
        with open(output, "wb", closefd=False) as sink:
            yield Chunk(number, count, site, data, files or {}, arrays or {}, input, sink)


# The shape of a named result that is concatenated.
ANY_LENGTH = (-1,)


@dataclass(frozen=True)
class Task:
    """What `submit` sends to the nodes."""

    function: Callable[[Chunk], Any]
    results: Mapping[str | None, tuple[DTypeLike, tuple[int, ...]]]
    """The type and shape of each named result, or under `None` of the only one."""
    windows: bool
    arrays: tuple[str, ...]
    """The names of the broadcast files that hold arrays."""
    cropped: Mapping[str, str]
    """The names and the dtypes of those that are cropped."""
    is_concatenated: bool = False
    initializer: Callable[[], object] | None = None
    argv: tuple[str, ...] | None = None
    """The program's `sys.argv`, if the user's code can read it."""
    variables: _environ.Unsent = field(default_factory=dict)

    def serve(self, files: Mapping[str, Path]) -> None:
        sys.argv[:] = self.argv or sys.argv[:1]
        _environ.guard(self.variables, _restore.own)
        if self.initializer is not None:
            self.initializer()
        arrays = {name: numpy.asarray(numpy.load(files[name], "r")) for name in self.arrays}
        for chunk in chunks(files, arrays):
            if self.is_concatenated and _is_big_endian(self.results[None][0]):
                chunk = replace(chunk, _byte_order=">")
            boxes = {name: _crop.load(files[name], dtype, chunk.box(name)) for name, dtype in self.cropped.items()}
            output = self.function(replace(chunk, arrays={**arrays, **boxes}))
            _absent.check()
            if output is None and os.environ.get("GRIDSPAN_RANK", "0") != "0":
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
                        _shaped("result", _plain(output).squeeze(), tuple(it for it in shape if it > 1))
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
            if shape == ANY_LENGTH:
                data = _bytes_of(name, value)
                self._write(chunk, [(0, data)] if self.windows else data, dtype, data.shape, first_cell)
                continue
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
                _check_window(first, numpy.shape(cells), shape)
                chunk.write_window(first_cell + first, cells, dtype)
            chunk._output.writelines(records.data for records in _boxes.in_order(boxes))
            chunk._output.flush()
        elif isinstance(output, (bytes, bytearray, memoryview)):
            if _is_big_endian(dtype) and not self.is_concatenated:
                raise TypeError("bytes are reduced as little-endian cells, and the dtype is not: return an array")
            chunk.write(numpy.frombuffer(output, "u1"), "u1")
        else:
            chunk.write(output, dtype)


def _bytes_of(name: str | None, value: Any) -> NDArray[numpy.uint8]:
    if isinstance(value, (numpy.ndarray, numpy.generic)) and not value.dtype.hasobject:
        return numpy.frombuffer(_plain(value).tobytes(), numpy.uint8)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return numpy.frombuffer(bytes(value), numpy.uint8)
    raise TypeError(f"{name} is concatenated: return bytes, or a NumPy array that holds no objects")


def _is_big_endian(dtype: DTypeLike) -> bool:
    return numpy.dtype(dtype).str.startswith(">")


def is_masked(value: Any) -> bool:
    # Importing `numpy.ma` would slow every kernel's start.
    if isinstance(value, Sequence) and not isinstance(value, (str, bytes, bytearray, memoryview)):
        return "numpy.ma" in sys.modules and any(map(is_masked, value))
    return isinstance(value, numpy.ndarray) and bool(numpy.any(getattr(value, "mask", False)))


def _plain(value: Any) -> NDArray[Any]:
    if is_masked(value):
        raise TypeError("the cells would lose their mask: return `array.filled(value)`")
    return numpy.asarray(value)


def _axes(shape: tuple[int, ...]) -> int:
    """Those of more than one cell. A size of -1 is one that is not known yet."""
    return sum(size > 1 or size < 0 for size in shape)


def _steps(shape: tuple[int, ...], below: int) -> set[int]:
    """How many cells lie between one row and the next, one plane and the next, and so on."""
    return {step for axis in range(len(shape)) if 1 < (step := math.prod(shape[axis + 1 :])) < below}


def _check_concatenated(given: tuple[int, ...], shape: tuple[int, ...]) -> None:
    """The result's shape may join axes of a chunk's array, or split them, but not cut across them."""
    ours, theirs = _steps(given, math.prod(given)), _steps(shape, math.prod(given))
    if not (ours <= theirs or theirs <= ours):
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


def _check_window(first: int, given: tuple[int, ...], shape: tuple[int, ...]) -> None:
    """A window's cells follow one another, so one with several axes must consist of whole rows."""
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
    array = _plain(value)
    if array.shape != shape and (array.ndim > 1 or array.size != math.prod(shape)):
        raise ValueError(f"`{name}` has the shape {array.shape}: return one of {shape}, as the job says")
    return array
