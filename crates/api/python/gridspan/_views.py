"""Finds the arrays that share cells, which a pickle would part."""

from collections.abc import Collection, Iterable, Iterator
from typing import Any

import numpy

from ._graph import base_of, offset_in_base, plain_view


def shared_bases(copied: Iterable[Any]) -> list[Any]:
    """The arrays to send in place of these, so that the views which overlap stay views."""
    groups: dict[int, tuple[Any, list[Any]]] = {}
    for array in copied:
        base = array if offset_in_base(array) is None else base_of(array)
        groups.setdefault(id(base), (base, []))[1].append(array)
    return [
        base
        for base, arrays in groups.values()
        if type(base) is numpy.ndarray and base.dtype.isnative and base.flags.writeable and not base.dtype.hasobject
        if next(_overlapping(arrays), None)
    ]


def parted(copied: Collection[Any], imported: Iterable[Any]) -> tuple[Any, Any] | None:
    """Two arrays such that a write to one changes the other here, and would not on a node."""
    copies = set(map(id, copied))
    arrays = [*copied, *(value for value in imported if issubclass(type(value), numpy.ndarray))]
    for one, other in _overlapping(arrays) if copies else ():
        if (id(one) in copies or id(other) in copies) and (one.flags.writeable or other.flags.writeable):
            return one, other
    return None


def _overlapping(arrays: Iterable[Any]) -> Iterator[tuple[Any, Any]]:
    """The pairs that share a cell. Only those are compared whose stretches of memory meet."""
    spans = sorted(((*_span(plain_view(array)), array) for array in arrays if array.size), key=lambda span: span[0])
    for place, (_, end, array) in enumerate(spans):
        for later in range(place + 1, len(spans)):
            if spans[later][0] >= end:
                break
            if numpy.shares_memory(plain_view(array), plain_view(spans[later][2])):
                yield array, spans[later][2]


def _span(array: Any) -> tuple[int, int]:
    steps = [(size - 1) * stride for size, stride in zip(array.shape, array.strides, strict=True)]
    first = array.ctypes.data + sum(step for step in steps if step < 0)
    return first, first + sum(map(abs, steps)) + array.itemsize
