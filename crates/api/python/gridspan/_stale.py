"""Notices that a cached result which cannot be sent was computed before a setting changed.

A kernel computes such a result again, and most differences are right: it has its own descriptors and times. So
both ends must agree. The program's result has a setting's old value, where the kernel's has the new one.
"""

import functools
import itertools
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from ._caches import Entry, mark
from ._graph import Atom, Reader, Way

# A larger result is searched only in part.
_MOST_PARTS = 10_000
_COMMON = [Reader(()).atom(it) for it in (None, False, True, 0, 1, -1, 0.0, "", ())]

Settings = Mapping[Atom, list[tuple[Way, Any]]]
"""By the value that the import gives them: the way to each changed setting, and its value now."""


@dataclass
class Suspicion:
    call: Atom
    place: Way
    """Within the call's result."""
    setting: Way
    new: Atom | None


@dataclass
class Check:
    name: str
    own: list[str]
    suspicions: list[Suspicion]

    def begin(self, cache: Any, target: Any) -> Any:
        """Returns what runs the cache's function from now on. `target` is the `partial` that the cache calls."""
        return functools.partial(self._run, mark(cache, target))

    def _run(self, token: Any, function: Any, /, *arguments: Any, **named: Any) -> Any:
        is_intact, call = token() is not None, _call(arguments, tuple(named.items()))
        result = function(*arguments, **named)
        suspicions = [it for it in self.suspicions if is_intact and it.call == call]
        parts = dict(_parts(result, Reader(self.own))) if suspicions else {}
        for it in suspicions:
            if it.place in parts and Reader(()).atom(parts[it.place]) == it.new:
                raise RuntimeError(
                    f"{self.name} has a result from before {'.'.join(map(str, it.setting))} was changed, which cannot "
                    f"be sent, and this kernel has computed another: call `{self.name}.cache_clear()` after the change"
                )
        return result


def suspicions(entry: Entry, settings: Settings, reader: Reader) -> Iterator[Suspicion]:
    """A result that also has a setting's new value has none, so that a sound program's job stays the same."""
    if not settings or (call := _call(*entry[:2])) is None:
        return
    atoms = {place: atom for place, part in _parts(entry[2], reader) if (atom := reader.atom(part))}
    held = set(atoms.values())
    for place, atom in atoms.items():
        for setting, new in settings.get(atom, ()):
            if reader.atom(new) not in held:
                yield Suspicion(call, place, setting, Reader(()).atom(new))


def is_telling(atom: Atom) -> bool:
    """Whether a result would hardly have it by chance."""
    return atom not in _COMMON


def _call(arguments: tuple[Any, ...], named: tuple[Any, ...]) -> Atom | None:
    return Reader(()).atom((arguments, named))


def _parts(result: Any, reader: Reader) -> Iterator[tuple[Way, Any]]:
    """What lies in its containers, and in objects of the user's classes."""
    pending, seen, room = deque[tuple[Way, Any]]([((), result)]), set(), _MOST_PARTS
    while pending:
        place, value = pending.popleft()
        yield place, value
        kind = type(value)
        if id(value) in seen:
            continue
        pairs: Any = ()
        if issubclass(kind, (tuple, list)):
            pairs = enumerate((list if issubclass(kind, list) else tuple).__iter__(value))
        elif issubclass(kind, dict):
            pairs = dict.items(value)
        elif (kind.__module__ == "__main__" or reader.is_own(kind.__module__)) and kind.__dictoffset__:
            pairs = object.__getattribute__(value, "__dict__").items()
        for key, part in list(itertools.islice(pairs, room)):
            seen.add(id(value))
            room -= 1
            if type(key) in (str, int):
                pending.append(((*place, key), part))
