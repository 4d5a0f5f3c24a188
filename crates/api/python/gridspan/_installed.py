"""Sends an object that an installed package holds by its place, so that the function and the package share it.

A copy of NumPy's generator would ignore `numpy.random.seed`, and the package would ignore a copy of its settings.
"""

import functools
import importlib
import io
import pickle
import sys
from collections.abc import MutableMapping
from contextlib import suppress
from typing import Any

from . import _twister, _words

Place = tuple[str, ...]
"""A module's name, and then those of attributes."""

# The generators behind functions such as `random.gauss` and `numpy.random.randn`.
_GENERATORS = ("random", "_inst"), ("numpy.random.mtrand", "_rand"), ("numpy.random.mtrand", "_rand", "_bit_generator")


def generators() -> dict[int, Place]:
    """By their ids."""
    return {id(held): place for place in _GENERATORS if (held := _at(place)) is not None}


def seeded_state(generator: Any) -> Any:
    """`None` if it was never given a seed. Each kernel then draws numbers of its own."""
    if generator is _at(_GENERATORS[0]):
        is_seeded = _twister.is_seeded(generator.getstate())
        if not is_seeded:
            parts = {part for word in _words.of_the_user() for part in word.lower().split("_")}
            # A state that is restored may be one that had no seed.
            signs = {"setstate", *(("seed", "seeds", "reseed", "setseed") if is_seeded is None else ())}
            is_seeded = bool(parts & signs)
        return generator.getstate() if is_seeded else None
    is_unseeded = getattr(getattr(generator, "_bit_generator", generator), "_seed_seq", None) is not None
    return None if is_unseeded else generator.__getstate__()


def is_elsewhere(module: str) -> bool:
    """Whether it has a file, which is not among installed packages."""
    file = getattr(sys.modules.get(module), "__file__", None)
    return isinstance(file, str) and "-packages/" not in file


def place_of_table(value: Any) -> Place | None:
    """Where a module holds this dictionary or list under a public name, if a copy of it can be compared."""
    place = _tables(len(sys.modules)).get(id(value))
    return place if place and _at(place) is value and _contents(value) is not None else None


@functools.lru_cache(1)
def _tables(_modules: int) -> dict[int, Place]:
    """Is searched again once more modules have been imported."""
    places: dict[int, Place] = {}
    is_table: Any = functools.cache(lambda kind: kind is list or issubclass(kind, MutableMapping))
    for name, module in sorted(sys.modules.copy().items()):
        with suppress(Exception):
            held = object.__getattribute__(module, "__dict__").copy()
            if "-packages/" in str(held.get("__file__")) and name.partition(".")[0] not in ("__main__", "gridspan"):
                for key, value in held.items():
                    if not key.startswith("_") and is_table(type(value)):
                        places.setdefault(id(value), (name, key))
    return places


def _at(place: Place) -> Any:
    return functools.reduce(lambda holder, name: getattr(holder, name, None), place[1:], sys.modules.get(place[0]))


def _contents(value: Any) -> bytes | None:
    """A pickle that does not tell shared parts from equal ones. `None` if there is no such pickle."""
    file = io.BytesIO()
    pickler = pickle.Pickler(file)
    pickler.fast = True
    with suppress(Exception):
        pickler.dump(value)
        return file.getvalue()
    return None


# A job's pickle calls the functions below.


def generator(place: Place, state: Any) -> Any:
    importlib.import_module(place[0])
    if state is not None:
        _at(place).__setstate__(state)
    return _at(place)


def decimal_context(copy: Any) -> Any:
    importlib.import_module("decimal").setcontext(copy)
    return copy


def table(place: Place, copy: Any) -> Any:
    """The node's own table, with the entries that the program's had. Without one, the copy."""
    with suppress(ImportError):
        importlib.import_module(place[0])
    own = _at(place)
    if type(own) is not type(copy):
        return copy
    if type(own) is list:
        if _contents(own) != _contents(copy):
            own[:] = copy
        return own
    with suppress(Exception):
        theirs, ours = (dict(dict.items(each) if isinstance(each, dict) else each) for each in (own, copy))
        for key in theirs.keys() - ours.keys():
            del own[key]
        for key, value in ours.items():
            # The function may have another name for an entry that can be changed in place.
            is_shared = type(value) in (dict, list, set) or hasattr(type(value), "__array_finalize__")
            if is_shared or key not in theirs or _contents(value) != _contents(theirs[key]):
                own[key] = value
    return own if _contents(own) == _contents(copy) else copy
