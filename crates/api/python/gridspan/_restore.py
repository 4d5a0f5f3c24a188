"""On a node: gives the user's modules the state that they had at the submission, and loads the function."""

import abc
import functools
import importlib
import io
import operator
import pickle
import sys
import weakref
from collections.abc import Iterable
from contextlib import suppress
from contextvars import ContextVar
from pathlib import Path
from types import CellType, CodeType, FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

import numpy

from ._graph import REGISTERED, Form, Reader, Vertex, Way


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


_MAPPINGS = dict, weakref.WeakKeyDictionary, weakref.WeakValueDictionary
_COLLECTIONS = list, set, weakref.WeakSet

_objects: dict[Way, Any] = {}
_imported: list[str] = []
_own: set[str] = set()
_sent: dict[int, Any] = {}
_failures: dict[str, BaseException] = {}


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


def start(modules: Modules) -> None:
    """Notes where every object is before any is edited. A module that fails matters only if it is used."""
    sys.meta_path.insert(0, _Refuser(modules.unknown))
    _failures.update(import_all(modules.names))
    _imported.extend(name for name in modules.names if name not in _failures)
    _own.update(modules.own)
    found = _walk()
    _objects.update((vertex.way, value) for value, vertex in found)
    # This node's import may have met an object first by another way.
    for _, vertex in found:
        _objects.update({(*vertex.way, key): found[it][0] for key, it in vertex.parts.items() if isinstance(it, int)})
    unpickler = _Unpickler(io.BytesIO(modules.edits))
    unpickler.load()
    _sent.update(getattr(unpickler, "memo").copy())


def _walk() -> list[tuple[Any, Vertex]]:
    return list(Reader(_own, reads_cells=False).walk(_imported))


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        return value


def load(task: Path) -> Any:
    with task.open("rb") as file:
        return _Unpickler(file).load()


def apply(edit: Edit) -> None:
    if edit.way[0] in _failures:
        return
    holder = at(edit.way)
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
    if isinstance(holder, _MAPPINGS):
        return dict(holder.items())
    if isinstance(holder, _COLLECTIONS):
        return list(holder)
    return dict(vars(holder)) if isinstance(holder, ModuleType) else Reader(()).open(holder)[2]


def _put_back(holder: Any, before: Any) -> None:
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
    containers = (*_MAPPINGS, *_COLLECTIONS)
    holders = [value for value, it in _walk() if it.form == "attributes" or issubclass(type(value), containers)]
    before = [(holder, _contents(holder)) for holder in holders]
    made = make(*arguments)
    for holder, contents in before:
        _put_back(holder, contents)
    return made


def closed_file(name: Any) -> Any:
    with io.StringIO() as file:
        setattr(file, "name", name)
    return file


def view(base: Any, shape: Any, dtype: Any, offset: int, strides: Any, is_writeable: bool) -> Any:
    array = numpy.ndarray(shape, dtype, base, offset, strides)
    array.flags.writeable = is_writeable
    return array


def cell() -> CellType:
    return CellType()


def cached(wrapped: Any, options: dict[str, Any]) -> Any:
    return functools.lru_cache(**options)(wrapped)


def fill(holder: Any, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        setattr(holder, name, value)
