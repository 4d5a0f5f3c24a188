"""Arrays of which each chunk gets only a box."""

import operator
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import DTypeLike, NDArray

from ._errors import argument
from ._results import PathName

Box = Iterable[slice | tuple[int, int]]


@dataclass(frozen=True)
class Crop:
    """How to crop a broadcast file, which holds a row-major array and nothing else."""

    dtype: DTypeLike
    shape: tuple[int, ...]
    boxes: Iterable[Box] | PathName
    """For each chunk, a slice or a pair `(start, end)` for each axis. Or the file that `--crop` takes."""


def describe(
    crop: Mapping[str, Any], broadcast: Mapping[str, Any], folder: Path
) -> tuple[list[str], dict[str, str]]:
    """The options for these crops, and the dtype of each. Their lists of boxes are written to `folder`."""
    options, dtypes = [], {}
    with argument("crop", "give each broadcast array its boxes, and each broadcast file a `gridspan.Crop`"):
        for number, (name, value) in enumerate(crop.items()):
            if name not in broadcast:
                raise ValueError(f"`{name}` is not broadcast")
            value = _as_crop(value, broadcast[name])
            dtype, boxes = numpy.dtype(value.dtype), value.boxes
            if not isinstance(boxes, (str, os.PathLike)):
                lines = "".join(f"{_line(box, value.shape)}\n" for box in boxes)
                boxes = folder / f"{number}.boxes"
                boxes.write_text(lines)
            shape = "x".join(map(str, value.shape))
            options.append(f"--crop={name}={dtype.kind}{8 * dtype.itemsize}:{shape}:{os.fsdecode(boxes)}")
            dtypes[name] = dtype.str
    return options, dtypes


def _as_crop(value: Any, array: Any) -> Crop:
    if isinstance(value, Crop):
        if isinstance(array, numpy.ndarray):
            is_shaped = array.shape in (tuple(value.shape), (numpy.prod(value.shape),))
            if array.dtype != numpy.dtype(value.dtype) or not is_shaped:
                raise ValueError(f"the array is {array.dtype} of {array.shape}, not {value.dtype} of {value.shape}")
        return value
    if isinstance(array, numpy.ndarray):
        return Crop(array.dtype, array.shape, value)
    if not isinstance(value, str):
        raise TypeError("the type and shape of a file are not known")
    # As on the command line.
    kind, shape, path = value.split(":", 2)
    return Crop(f"<{kind[0]}{int(kind[1:]) // 8}", tuple(map(int, shape.split("x"))), path)


def _line(box: Box, shape: tuple[int, ...]) -> str:
    ranges = []
    for side, size in zip([box] if isinstance(box, slice) else box, shape, strict=True):
        if isinstance(side, slice):
            if side.step not in (None, 1):
                raise ValueError("a box has no step")
            side = (side.start or 0, size if side.stop is None else side.stop)
        start, end = side
        ranges.append(f"{operator.index(start)}:{operator.index(end)}")
    return ",".join(ranges)


def box_of(name: str | None) -> tuple[slice, ...]:
    """On a node: where the present chunk's box lies in the whole array."""
    ranges = os.environ["GRIDSPAN_BOX" if name is None else f"GRIDSPAN_CROP_{name}"].split(",")
    return tuple(slice(*map(int, text.split(":"))) for text in ranges)


def load(path: Path, dtype: str, box: tuple[slice, ...]) -> NDArray[Any]:
    shape = tuple(side.stop - side.start for side in box)
    return numpy.empty(shape, dtype) if 0 in shape else numpy.asarray(numpy.memmap(path, dtype, "r", shape=shape))
