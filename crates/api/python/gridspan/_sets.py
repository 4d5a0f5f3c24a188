"""Makes a set again so that a loop meets its members in the same order.

That order is the one of their slots in the set's table, which depends on how it was filled and emptied.
"""

import ctypes
import itertools
from collections.abc import Iterator
from typing import Any

# A table this small has four members at most, and every order of them is tried.
_SMALLEST_TABLE = 8


def recipe(members: Any) -> tuple[Any, ...] | None:
    """A function and its arguments. The members' hashes must be the same in every process."""
    listed = tuple(members)
    return next((way for way in _recipes(members, listed) if tuple(way[0](*way[1:])) == listed), None)


def _recipes(members: Any, listed: tuple[Any, ...]) -> Iterator[tuple[Any, ...]]:
    kind = type(members)
    yield kind, listed
    size, slots, vacated = _table(members)
    if not size:
        return
    for at_once in size // 4, size // 16, 5, 0:
        yield _in_slots, kind, listed, slots, vacated, at_once
    # A frozen set cannot be edited. Those members go first that no other has pushed aside.
    pairs = sorted(zip(slots, listed, strict=True), key=lambda pair: hash(pair[1]) % size != pair[0])
    orders = [tuple(member for _, member in pairs)]
    for order in itertools.permutations(listed) if size == _SMALLEST_TABLE else orders:
        yield kind, order
        yield kind, dict.fromkeys(order)


def _table(members: Any) -> tuple[int, tuple[int, ...], tuple[int, ...]]:
    """The size of CPython's table, its members' slots, and those of removed ones. The size is 0 if it is not known."""
    words = (ctypes.c_ssize_t * 4).from_address(id(members) + object.__basicsize__)
    _, count, mask, address = words
    size = mask + 1
    table_bytes = members.__sizeof__() - type(members).__basicsize__
    if count != len(members) or size != (table_bytes // (2 * ctypes.sizeof(ctypes.c_ssize_t)) or _SMALLEST_TABLE):
        return 0, (), ()
    entries = (ctypes.c_ssize_t * (2 * size)).from_address(address)[:]
    taken = [slot for slot in range(size) if entries[2 * slot]]
    # No object has the hash -1.
    vacated = tuple(slot for slot in taken if entries[2 * slot + 1] == -1)
    return size, tuple(slot for slot in taken if entries[2 * slot + 1] != -1), vacated


class _Placeholder:
    def __init__(self, slot: int) -> None:
        self.slot = slot

    def __hash__(self) -> int:
        return self.slot


def _in_slots(kind: type, listed: tuple[Any, ...], slots: tuple[int, ...], vacated: tuple[int, ...], at_once: int) -> Any:
    """Each member finds only its own slot free. How many placeholders come `at_once` decides the table's size."""
    placeholders = [_Placeholder(slot) for slot in (*slots, *vacated)]
    made: set[Any] = set(dict.fromkeys(placeholders[:at_once]))
    made.update(placeholders[at_once:])
    for placeholder, member in zip(placeholders, listed, strict=False):
        made.remove(placeholder)
        made.add(member)
    for placeholder in placeholders[len(listed) :]:
        made.remove(placeholder)
    return made if kind is set else frozenset(made)
