"""Turns boxes of a result with several axes into its windows."""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy
from numpy.typing import NDArray


class Rows(NamedTuple):
    """The windows of one box."""

    firsts: NDArray[numpy.uint64]
    """Each one's first cell, ascending."""
    records: NDArray[numpy.uint8]
    """A row for each: its header and its cells, as a kernel writes them."""


def is_box(place: object) -> bool:
    return isinstance(place, (tuple, slice))


def rows(box: tuple[Any, ...] | slice, cells: NDArray[Any], shape: tuple[int, ...], first_cell: int) -> Rows:
    """What `result[box] = cells` would write, in a result that begins at `first_cell`."""
    given = box if isinstance(box, tuple) else (box,)
    if len(given) > len(shape):
        raise ValueError(f"the box {box} has more axes than the result's {shape}")
    edges = (*given, *[slice(None)] * (len(shape) - len(given)))
    spans = [_span(edge, size) for edge, size in zip(edges, shape, strict=True)]
    sizes = tuple(len(span) for span, edge in zip(spans, edges, strict=True) if isinstance(edge, slice))
    if cells.shape != sizes:
        raise ValueError(f"the box {box} of {shape} has the shape {sizes}, and its cells have {cells.shape}")
    if cells.size == 0:
        return Rows(numpy.empty(0, "<u8"), numpy.empty((0, 0), "u1"))
    # The axes that the box fills at the end make one row with the axis before them.
    inner = max((axis for axis, size in enumerate(shape) if len(spans[axis]) < size), default=0)
    starts = [span if axis < inner else span[:1] for axis, span in enumerate(spans)]
    firsts = (numpy.ravel_multi_index(numpy.ix_(*starts), shape).reshape(-1) + first_cell).astype("<u8")
    headers = numpy.stack([firsts, numpy.full_like(firsts, cells.size // len(firsts))], axis=1)
    return Rows(firsts, numpy.hstack([headers.view("u1"), cells.reshape(len(firsts), -1).view("u1")]))


def in_order(boxes: Sequence[Rows]) -> Iterator[NDArray[numpy.uint8]]:
    """The boxes' windows, ascending. The rows of boxes that lie side by side alternate."""
    if len(boxes) == 1:
        yield boxes[0].records.reshape(-1)
    elif boxes:
        records = [record for box in boxes for record in box.records]
        yield from (records[index] for index in numpy.argsort(numpy.concatenate([box.firsts for box in boxes])))


def _span(edge: object, size: int) -> range:
    if isinstance(edge, slice) and edge.step in (None, 1):
        return range(size)[edge]
    if isinstance(edge, (int, numpy.integer)) and not isinstance(edge, bool) and -size <= edge < size:
        return range(int(edge) % size, int(edge) % size + 1)
    raise ValueError(f"{edge!r} is no edge of a box, on an axis of {size}: use a slice with no step, or an index")
