"""Describes a job's results, and turns their files into arrays."""

import mmap
import operator
import os
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, Literal, NamedTuple

import numpy
from numpy.typing import DTypeLike, NDArray

from . import _native
from ._errors import IncompleteResult, InvalidJob, argument

PathName = str | os.PathLike[str]
Shape = int | Sequence[int]

# A mapping holds a descriptor, so the many small results of a loop are read instead.
MAPPED_FROM_BYTES = 64 << 20

# Without this Linux refuses a private mapping that is larger than its memory.
_MAP_NORESERVE = 0x4000

_OBJECT_SCHEME = "s3://"

_REDUCIBLE = ("f4", "f8", "i4", "i8", "u4", "u8", "c8", "c16")


class Result(NamedTuple):
    """One of a job's named results. A plain tuple will do, or a type alone for a single sum."""

    dtype: DTypeLike
    shape: Shape = ()
    reduce: Literal["sum", "min", "max"] = "sum"


@dataclass(frozen=True)
class Layout:
    """How the user wants a result: its cells, its shape, and the file that keeps it, if any."""

    dtype: numpy.dtype[Any] | None
    """`None` for named results, which the job itself describes."""
    shape: tuple[int, ...] | None
    output: str | None
    is_swapped: bool = False
    """Whether the saved cells have another byte order than `dtype`."""
    folder: str = os.curdir
    """Where collected files go, unless `output` says. The program may change its own before they come."""

    @staticmethod
    def of(dtype: DTypeLike | None, shape: Shape | None, output: PathName | None = None) -> "Layout":
        with argument("dtype", 'name a NumPy type, such as "f4"'):
            cell = None if dtype is None else numpy.dtype(dtype)
            if cell is not None and (cell.hasobject or cell.itemsize == 0):
                raise TypeError(f"{cell} has no fixed bytes")
        with argument("shape", "give an integer, or a tuple of integers"):
            sizes = None if shape is None else tuple(map(operator.index, numpy.ravel(shape)))
        is_wrong, kind = (os.path.isfile, "folder") if cell is None else (os.path.isdir, "file")
        with argument("output", f"name a {kind} in a folder that you can write to"):
            path = None if output is None else os.fsdecode(output)
            if path is not None and not path.startswith(_OBJECT_SCHEME):
                path = os.path.abspath(path)
                if (is_wrong(path) and not path.endswith(".zarr")) or not os.access(os.path.dirname(path), os.W_OK):
                    raise OSError(f"{path} cannot be written")
        with suppress(FileNotFoundError):
            return Layout(cell, sizes, path, folder=os.getcwd())
        return Layout(cell, sizes, path)

    def of_reduction(self, cells: Iterable[DTypeLike]) -> "Layout":
        layout = replace(self, is_swapped=any(numpy.dtype(cell).str.startswith(">") for cell in cells))
        if self.output:
            layout.require_dtype_s_order()
        return layout

    def require_dtype_s_order(self) -> None:
        """For a result that is passed on as bare bytes."""
        if self.is_swapped:
            raise InvalidJob(
                "dtype: reduced cells are saved little-endian, so a file or a later job would not get big-endian ones: "
                "give that job a little-endian dtype"
            )

    def sizes(self) -> str:
        """Such as `401x101`."""
        if self.shape is None or min(self.shape, default=1) < 1:
            raise InvalidJob('shape: give the size of each axis of the result, or use reduce="concat"')
        return "x".join(map(str, self.shape))

    def is_bare_file(self) -> bool:
        """Whether `output` is sure to be a file or folder of the result's bytes alone."""
        return not str(self.output).startswith(_OBJECT_SCHEME) and not str(self.output).endswith((".npy", ".zarr"))

    def reduced_by(self, reduce: str) -> str:
        """Such as `sum:f32`."""
        if self.dtype is None or self.dtype.str[1:] not in _REDUCIBLE:
            raise InvalidJob(f"dtype: {self.dtype} cannot be reduced; use one of {_REDUCIBLE}")
        return f"{reduce}:{self.dtype.kind}{self.dtype.itemsize * 8}"

    def whole(self, output: "_native.Output") -> Any:
        """The result, or `IncompleteResult` if the job has skipped chunks.

        An intermediate job has none. Nor is one read back that has gone to a store or to a Zarr group.
        """
        result = self.arrays(output) if output[0] else None
        if shortfall := output[1]:
            raise IncompleteResult(shortfall[0], result, shortfall[1])
        return result

    def arrays(self, output: "_native.Output") -> NDArray[Any] | dict[str, NDArray[Any]] | bytes:
        files, shortfall = output
        named = {}
        for data, cell, about in [(self._bytes(descriptor), cell, about) for descriptor, cell, about in files]:
            if cell == "bytes":
                return bytes(data) if self.dtype is None else self._array(data, None, shortfall is not None)
            saved = _saved_dtype(cell)
            if about is None:
                return self._array(data, saved, shortfall is not None)
            name, shape = about
            named[name] = numpy.frombuffer(data, saved).reshape(shape)
        return named

    def part(self, data: bytes, cell: str | None) -> NDArray[Any]:
        return self._array(data, _saved_dtype(cell), False)

    def _array(
        self, data: bytes | bytearray | memoryview, saved: numpy.dtype[Any] | None, shortfall: bool
    ) -> NDArray[Any]:
        if self.dtype is None:
            raise InvalidJob("dtype: the job has a single result, with no name; give its dtype and shape")
        # Reduced cells are little-endian. Concatenated ones are whatever the kernels wrote.
        dtype = self.dtype if saved is None else self.dtype.newbyteorder("<")
        if saved is not None and dtype.str[1:] in _REDUCIBLE and dtype != saved:
            raise InvalidJob(f"dtype: the job's cells are {saved}, so give that in place of {self.dtype}")
        advice = f"the result has {len(data)} bytes, so change the dtype or the shape"
        with argument("dtype", advice):
            flat = numpy.frombuffer(data, dtype)
        with argument("shape", advice):
            try:
                return flat if self.shape is None else flat.reshape(self.shape)
            except ValueError:
                # Concatenated outputs no longer fill a shape that was meant for all of them.
                if shortfall:
                    return flat
                raise

    def _bytes(self, descriptor: int) -> bytearray | memoryview:
        with open(descriptor, "rb") as file:
            start = file.tell()
            size = os.fstat(descriptor).st_size - start
            if size >= MAPPED_FROM_BYTES:
                # Changing the array must not change the file that the user has asked to keep.
                if self.output:
                    return memoryview(mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ))[start:]
                # A shared mapping would let a forked worker change its parent's array.
                return memoryview(mmap.mmap(descriptor, 0, flags=mmap.MAP_PRIVATE | _MAP_NORESERVE))
            data = bytearray(size)
            file.readinto(data)
            return data


def _saved_dtype(cell: str | None) -> numpy.dtype[Any] | None:
    """From such as `f32`."""
    return numpy.dtype(f"<{cell[0]}{int(cell[1:]) // 8}") if cell else None
