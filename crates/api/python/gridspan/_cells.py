"""Turns values into cells. What that would lose, such as a mask, labels or digits of an integer, is refused."""

import sys
from collections.abc import Sequence
from typing import Any

import numpy
from numpy.typing import NDArray

# By the kind of a job's cells, the kinds of value that they take.
_TAKES = {"c": "biufc", "f": "biuf", "i": "biu", "u": "biu", "b": "biu", "M": "Miu", "m": "miu", "S": "SU", "U": "SU"}
# These subclasses compute as plain arrays do.
_PLAIN_SUBCLASSES = {("numpy", "ndarray"), ("numpy", "memmap"), ("devito", "Data")}


def is_masked(value: Any) -> bool:
    # Importing `numpy.ma` would slow every kernel's start.
    if isinstance(value, Sequence) and not isinstance(value, (str, bytes, bytearray, memoryview)):
        return "numpy.ma" in sys.modules and any(map(is_masked, value))
    return isinstance(value, numpy.ndarray) and bool(numpy.any(getattr(value, "mask", False)))


def plain(value: Any) -> NDArray[Any]:
    if is_masked(value):
        raise TypeError("the cells would lose their mask: return `array.filled(value)`")
    return numpy.asarray(value)


def are_bytes(value: Any) -> bool:
    """Whether it has no cells of its own, and is taken for those of the job."""
    return isinstance(value, (bytes, bytearray)) or isinstance(value, memoryview) and value.format[-1] in "Bc"


def converted(value: Any, wanted: numpy.dtype[Any]) -> NDArray[Any]:
    """In C's order. Only floats are rounded."""
    if wanted.names is not None:
        return _records(value, wanted, wanted.names)
    array = plain(value)
    wanted = wanted.base
    if array.size and array.dtype != wanted:
        if array.dtype.kind not in _TAKES.get(wanted.kind, ""):
            raise TypeError(f"the cells are {array.dtype}, and the job's are {wanted}")
        if wanted.kind in "iu" and not numpy.can_cast(array.dtype, wanted):
            low, high, room = int(array.min()), int(array.max()), numpy.iinfo(wanted.name)
            if low < room.min or high > room.max:
                raise ValueError(f"cells from {low} to {high} do not fit in {wanted}: use a wider dtype")
        if wanted.kind not in "iufc" and array.astype(wanted).astype(array.dtype).tobytes() != array.tobytes():
            raise ValueError(f"these cells of {array.dtype} do not fit in {wanted}: use a wider dtype")
    return numpy.asarray(array, wanted, order="C")


def _records(value: Any, wanted: numpy.dtype[Any], names: tuple[str, ...]) -> NDArray[Any]:
    """From a structured array with these fields, or from rows that each have a value for every field."""
    if isinstance(value, (list, tuple)):
        is_one_row = bool(value) and not isinstance(value[0], (list, tuple, numpy.void))
        rows = [value] if is_one_row else value
        if not all(isinstance(row, (list, tuple, numpy.void)) for row in rows) or {*map(len, rows)} - {len(names)}:
            raise TypeError(f"the job's dtype has the fields {names}: return rows with a value for each")
        shape: tuple[int, ...] = (len(rows),)
        columns: Any = {
            name: [row[name] if isinstance(row, numpy.void) else row[place] for row in rows]
            for place, name in enumerate(names)
        }
    else:
        columns = plain(value)
        shape = columns.shape
        if columns.size and set(columns.dtype.names or ()) != set(names):
            raise TypeError(f"the cells are {columns.dtype}, and the job's dtype has the fields {names}")
    records = numpy.zeros(shape, wanted)
    for name in names if records.size else ():
        column = converted(columns[name], wanted[name].base)
        if column.shape != records[name].shape:
            raise ValueError(f"the field `{name}` has the shape {column.shape}, and not {records[name].shape}")
        records[name] = column
    return records


def class_to_broadcast(name: str, value: Any, is_cropped: bool) -> type[NDArray[Any]]:
    """The class that a kernel gives these cells, so that they compute as the program's do."""
    kind = type(value)
    if isinstance(value, numpy.ma.MaskedArray) or is_masked(value):
        raise TypeError(f"`{name}` would lose its mask")
    if kind in (numpy.matrix, numpy.recarray) and not is_cropped:
        return kind
    is_plain = (kind.__module__.partition(".")[0], kind.__name__) in _PLAIN_SUBCLASSES
    has_labels = any(hasattr(kind, labels) for labels in ("axes", "coords", "units"))
    if isinstance(value, numpy.ndarray) and not is_plain or has_labels:
        raise TypeError(
            f"`{name}` is a {kind.__name__}, of which only the cells would arrive: pass `numpy.asarray` of it, "
            "or let the function refer to it"
        )
    return numpy.ndarray
