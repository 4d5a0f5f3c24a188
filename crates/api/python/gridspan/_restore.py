"""On a node: gives the user's modules the state that they had at the submission, and loads the function."""

import abc
import functools
import importlib
import io
import mmap
import operator
import pickle
import random
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from types import CellType, CodeType, FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

import numpy

from . import _caches
from ._graph import REGISTERED, Form, Reader, Way, base_of, database_of, is_generator, offset_in_base, plain_view


class Edit(NamedTuple):
    """What to change in the object at the end of a way."""

    way: Way
    form: Form
    new: dict[Any, Any]
    gone: list[Any]
    order: list[Any] | None


class Modules(NamedTuple):
    """What a kernel imports as it starts, and how it then edits that."""

    names: list[str]
    own: list[str]
    unknown: dict[str, str]
    """Those whose changes could not be found, each with the reason. A kernel must not use them."""
    edits: bytes
    """A pickle that makes the edits as it is loaded, and to whose objects the job's task may refer."""
    connections: list[tuple[Way, str, str]]
    """As in `Changes`."""


class Absent:
    """Takes the place, in a weak collection, of an object that could not be sent. Any use of it fails."""

    def __init__(self, why: str) -> None:
        object.__setattr__(self, "why", why)

    def __getattribute__(self, name: str) -> Any:
        if name == "__dict__":
            raise AttributeError(name)
        raise RuntimeError(object.__getattribute__(self, "why"))

    def __setattr__(self, name: str, value: Any) -> None:
        getattr(self, name)

    def __repr__(self) -> str:
        return str(self.why)

    def __bool__(self) -> bool:
        return bool(self.why)


class _Holders:
    """The objects of the modules that a class's hooks or a set-up could change. Each is looked for only once."""

    def __init__(self, follows_script: bool = False) -> None:
        self.unvisited: list[tuple[Any, Way]] = [(sys.modules[it], (it,)) for it in _imported if it in sys.modules]
        self._follows_script = follows_script
        self._seen: dict[int, tuple[int, Any]] = {}
        self._found: list[Any] = []
        self.others: list[Any] = []
        """Those that are no plain containers, and do not have their parts as attributes."""

    def all(self) -> list[Any]:
        while self.unvisited:
            self._visit()
        return self._found

    def _follow(self, value: Any) -> None:
        """The script is no module here, so only its functions lead to what it holds."""
        if type(value) is FunctionType and value.__globals__.get("__name__") == "__main__":
            held: Any = value.__globals__
        elif type(value) is _caches.CACHED and value.__module__ == "__main__":
            held = _caches.entries(value)
        else:
            return
        if id(held) not in self._seen:
            self._seen[id(held)] = -1, held
            self.unvisited.append((held, ("__main__", None)))

    def _visit(self) -> None:
        starts, self.unvisited = self.unvisited, []
        for value, vertex in Reader(_own, reads_cells=False).walk_from(starts, self._seen):
            kind = type(value)
            if self._follows_script:
                self._follow(value)
            if issubclass(kind, (*_MAPPINGS, *_COLLECTIONS)):
                self._found.append(value)
            elif vertex.form in ("cells", "whole"):
                self.others.append(value)
            elif vertex.form == "attributes":
                # A dictionary is far quicker to copy and to compare than its object.
                has_more = issubclass(kind, threading.local) or any(vars(it).get("__slots__") for it in kind.__mro__)
                is_plain = "__class__" in vertex.parts and kind.__dictoffset__ and not has_more
                self._found.append(object.__getattribute__(value, "__dict__") if is_plain else value)


_MAPPINGS = dict, weakref.WeakKeyDictionary, weakref.WeakValueDictionary
_COLLECTIONS = list, set, weakref.WeakSet

_objects: dict[Way, Any] = {}
_imported: list[str] = []
_own: set[str] = set()
_roots: list[str] = []
_sent: dict[int, Any] = {}
_failures: dict[str, BaseException] = {}
_connections: list[tuple[Way, str, str]] = []
# A library may have been given their addresses.
_displaced: list[Any] = []
# While a pickle is being loaded.
_holders: list[_Holders] = []


def import_all(names: Iterable[str]) -> dict[str, BaseException]:
    """Returns why some could not be imported. Modules that import each other may need a second try."""
    failures: dict[str, BaseException] = {}
    for attempt in names, failures:
        for name in list(attempt):
            try:
                importlib.import_module(name)
                failures.pop(name, None)
            except (Exception, SystemExit) as error:
                failures[name] = error
    return failures


class _Refuser(NamedTuple):
    reasons: dict[str, str]

    def find_spec(self, name: str, path: Any, target: Any = None) -> None:
        if name in self.reasons:
            raise RuntimeError(f"`{name}` cannot be imported from the files that the nodes get: {self.reasons[name]}")


def start(modules: Modules, folder: Path) -> None:
    """Notes where every object is before any is edited. A module that fails matters only if it is used."""
    sys.meta_path.insert(0, _Refuser(modules.unknown))
    _failures.update(import_all(modules.names))
    _imported.extend(name for name in modules.names if name not in _failures)
    _own.update(modules.own)
    _roots.extend([str(folder), str(folder.resolve())])
    found = list(Reader(_own, reads_cells=False).walk(_imported))
    _objects.update((vertex.way, value) for value, vertex in found)
    # This node's import may have met an object first by another way.
    for _, vertex in found:
        _objects.update({(*vertex.way, key): found[it][0] for key, it in vertex.parts.items() if isinstance(it, int)})
    unpickler = _Unpickler(io.BytesIO(modules.edits))
    unpickler.load()
    _sent.update(getattr(unpickler, "memo").copy())
    _connections.extend(it for it in modules.connections if it[0] in _objects)


def check_connections() -> None:
    """Fails if this thread has opened another database than the program's thread had."""
    for way, key, wanted in list(_connections):
        if (opened := vars(at(way)).get(key)) is None:
            continue
        if database_of(opened, _roots) not in (None, wanted):
            raise RuntimeError(
                f"{'.'.join(map(str, way))}.{key} is a connection to {wanted} where the job was submitted, which "
                "cannot be sent, and this kernel has opened another: open the right one in the function"
            )
        _connections.remove((way, key, wanted))


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        return value

    def load(self) -> Any:
        _holders[:] = [_Holders()]
        loaded = super().load()
        _holders.clear()
        _caches.fill(_undone)
        return loaded


def load(task: Path) -> Any:
    with task.open("rb") as file:
        return _Unpickler(file).load()


def apply(edit: Edit) -> None:
    if edit.way[0] in _failures:
        return
    holder = at(edit.way)
    _holders[0].unvisited.append((edit.new, (*edit.way, None)))
    if edit.form in ("list", "cells"):
        holder[... if edit.form == "cells" else slice(None)] = edit.new["contents"]
    elif edit.form == "table":
        holder.clear()
        holder.update(edit.new["contents"])
    elif edit.form == "items":
        for key in edit.gone:
            holder.pop(key, None)
        holder.update(edit.new)
        for key in edit.order or ():
            if key in holder:
                holder[key] = holder.pop(key)
    else:
        for key in edit.gone:
            with suppress(AttributeError, KeyError):
                _delete(holder, key)
        for key, value in edit.new.items():
            _set(holder, key, value)


def _is_in_dict(holder: Any, key: str) -> bool:
    is_slot = isinstance(getattr(type(holder), key, None), (MemberDescriptorType, GetSetDescriptorType))
    return not is_slot and not isinstance(holder, type)


def _set(holder: Any, key: str, value: Any) -> None:
    """Without the user's own hooks, such as `__setattr__`, which have had their effect already."""
    if type(holder) is ContextVar:
        holder.set(value)
    elif key == REGISTERED:
        for kind in value:
            abc.ABCMeta.register(holder, kind)
    elif _is_in_dict(holder, key):
        vars(holder)[key] = value
    else:
        (type if isinstance(holder, type) else object).__setattr__(holder, key, value)


def _delete(holder: Any, key: str) -> None:
    if _is_in_dict(holder, key):
        del vars(holder)[key]
    else:
        (type if isinstance(holder, type) else object).__delattr__(holder, key)


def _contents(holder: Any) -> Any:
    if type(holder) is dict:
        return holder.copy()
    if isinstance(holder, _MAPPINGS):
        return dict(holder.items())
    if isinstance(holder, _COLLECTIONS):
        return list(holder)
    return dict(vars(holder)) if isinstance(holder, ModuleType) else Reader(()).open(holder)[2]


def _put_back(holder: Any, before: Any) -> None:
    if type(holder) is dict and len(holder) == len(before):
        if all(map(operator.is_, (*holder, *holder.values()), (*before, *before.values()))):
            return
    now = _contents(holder)
    if isinstance(holder, _COLLECTIONS):
        if list(map(id, now)) != list(map(id, before)):
            holder.clear()
            (holder.extend if isinstance(holder, list) else holder.update)(before)
        return
    is_mapping = isinstance(holder, _MAPPINGS)
    for key in now.keys() - before.keys():
        (operator.delitem if is_mapping else _delete)(holder, key)
    for key, value in before.items():
        if key not in now or now[key] is not value:
            (operator.setitem if is_mapping else _set)(holder, key, value)


def _saved(value: Any) -> Callable[[], Any] | None:
    """Returns what gives an array, a queue or a generator its present contents again."""
    kind = type(value)
    if issubclass(kind, numpy.ndarray):
        cells = plain_view(value)
        # A view is put back with its array, and a mapped file may have other writers.
        is_kept = cells.flags.writeable and type(base_of(cells)) is not mmap.mmap
        is_kept = is_kept and not (type(value) is numpy.ndarray and offset_in_base(value) is not None)
        return functools.partial(numpy.copyto, cells, cells.copy()) if is_kept else None
    if issubclass(kind, deque):
        return functools.partial(deque.__init__, value, list(value), value.maxlen)
    if kind is random.Random:
        return functools.partial(value.setstate, value.getstate())
    if is_generator(kind) and hasattr(value, "bit_generator"):
        return functools.partial(setattr, value.bit_generator, "state", value.bit_generator.state)
    if is_generator(kind):
        return functools.partial(value.set_state, value.get_state(legacy=False))
    return None


def _states(values: list[Any], left_out: list[Any]) -> list[tuple[object, dict[Any, Any]]]:
    starts, seen = [(it, ("__main__", None)) for it in values], {id(it): (-1, it) for it in left_out}
    return [(vertex.kind, vertex.parts) for _, vertex in Reader(_own, reads_cells=False).walk_from(starts, seen)]


@contextmanager
def _undone(function: Any, arguments: Any) -> Iterator[None]:
    """Fails if the function has changed something that cannot be put back."""
    search = _Holders(follows_script=True)
    search.unvisited += [(it, ("__main__", None)) for it in (function, arguments)]
    holders, imported = search.all(), set(map(id, _objects.values()))
    others: list[Any] = []
    left_out: list[Any] = []
    for it in search.others:
        # A cache may gain entries. A generator that was not sent is this kernel's own, and may need its seed.
        is_free = type(it) is _caches.CACHED or is_generator(type(it)) and id(it) in imported
        (left_out if is_free else others).append(it)
    before, states = [(it, _contents(it)) for it in holders], _states(others, left_out)
    saved = [it for it in map(_saved, others) if it]
    try:
        yield
    finally:
        _displaced.append([_contents(it) for it, _ in before])
        for holder, contents in before:
            _put_back(holder, contents)
        for put_back in saved:
            put_back()
    if _states(others, left_out) != states:
        raise RuntimeError(
            f"{_caches.name_of(function)} is taken for a set-up, and has changed an object for the second time as it "
            "ran again here: if the nodes need not run it, let it return something other than `None` or a `bool`"
        )


# A job's pickle calls the functions below.


def at(way: Way) -> Any:
    if way[0] in _failures:
        raise _failures[way[0]]
    if way not in _objects:
        raise LookupError(
            f"{'.'.join(map(str, way))} is not made when its module is imported on this node, as it is "
            "where the job was submitted: make it in the function"
        )
    return _objects[way]


def sent(number: int) -> Any:
    return _sent[number]


def attribute(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


def function(code: CodeType, module: str, closure: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), None, None, closure)


def new_class(make: Any, *arguments: Any) -> Any:
    """Undoes what hooks such as `__init_subclass__` do to the modules.

    They see the class while it is still empty, and what they did in the program has been sent.
    """
    bases = [base for it in arguments if type(it) is tuple for base in it if isinstance(base, type)]
    scripts = [it for base in bases for it in base.__mro__ if it.__module__ == "__main__"]
    _holders[0].unvisited += [(it, ("__main__", None)) for it in scripts]
    holders = _holders[0].all()
    before = list(map(_contents, holders))
    made = make(*arguments)
    for holder, contents in zip(holders, before):
        _put_back(holder, contents)
    return made


def closed_file(name: Any) -> Any:
    with io.StringIO() as file:
        setattr(file, "name", name)
    return file


def view(base: Any, shape: Any, dtype: Any, offset: int, strides: Any, is_writeable: bool) -> Any:
    array: Any = numpy.ndarray(shape, dtype, base, offset, strides)
    array.flags.writeable = is_writeable
    return array


def view_as(kind: type, array: Any) -> Any:
    """Where it can be, it is made as NumPy unpickles one: its `__array_finalize__` is given no parent."""
    make: Any = numpy.ndarray.__new__
    if array.flags.forc:
        return make(kind, array.shape, array.dtype, array.ravel("K"), 0, array.strides)
    return numpy.ndarray.view(array, kind)


def fill_view(array: Any, attributes: dict[str, Any]) -> None:
    vars(array).update(attributes)


def fill_array(array: Any, state: tuple[Any, dict[str, Any]]) -> None:
    array.__setstate__(state[0])
    for name, value in state[1].items():
        _set(array, name, value)


def cell() -> CellType:
    return CellType()


def fill(holder: Any, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        setattr(holder, name, value)
