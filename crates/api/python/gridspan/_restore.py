"""On a node: gives the user's modules the state that they had at the submission, and loads the function."""

import abc
import importlib
import io
import pickle
import sys
import threading
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from contextvars import ContextVar
from pathlib import Path
from types import (
    CellType,
    CodeType,
    FunctionType,
    GetSetDescriptorType,
    MappingProxyType,
    MemberDescriptorType,
    ModuleType,
)
from typing import Any, BinaryIO, NamedTuple

import numpy

from . import _absent, _caches, _expected, _read_only, _settings, _unsent_files
from ._expected import Edit
from ._graph import REGISTERED, Reader, Way, name_of


class Modules(NamedTuple):
    """What a kernel imports as it starts, and how it then edits that."""

    names: list[str]
    own: list[str]
    unknown: dict[str, str]
    """Those whose changes could not be found, each with the reason. A kernel must not use them."""
    edits: bytes
    """A pickle that makes the edits as it is loaded, and to whose objects the job's task may refer."""
    expected: _expected.Expected
    settings: _settings.Values
    unsent_files: list[str] | None
    """Those that the user's packages lack. `None` if no code of theirs can look for any file among the modules."""
    nonexistent: list[str]
    """The paths that their code may ask for beside itself, and that the user's folders lack too."""
    endangers_files: bool
    """Whether the job is local, and compiled code would change the user's files as these are imported."""


_METACLASS_HOOKS = "__prepare__", "__new__", "__init__"

_objects: dict[Way, Any] = {}
own = {"__main__"}
script_names: list[str] = []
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
            _absent.refuse(f"`{name}` cannot be imported from the files that the nodes get: {self.reasons[name]}")


def start(modules: Modules, folder: Path) -> None:
    """Notes where every object is before any is edited. A module that fails matters only if it is used."""
    sys.meta_path.insert(0, _Refuser(modules.unknown))
    with _absent.unnoted(), _read_only.while_importing(str(folder), modules.endangers_files):
        _failures.update(import_all(modules.names))
    own.update(modules.own)
    for name, error in _failures.items():
        if name.partition(".")[0] in own:
            modules.unknown.setdefault(name, f"{type(error).__name__}: {error}")
    imported = [name for name in modules.names if name not in _failures]
    found = list(Reader(modules.own, [str(folder), str(folder.resolve())]).walk(imported))
    _objects.update((vertex.way, value) for value, vertex in found)
    # This node's import may have met an object first by another way.
    for _, vertex in found:
        _objects.update({(*vertex.way, key): found[it][0] for key, it in vertex.parts.items() if isinstance(it, int)})
    absent = _expected.meet(modules.expected, found, apply)
    _objects.update({way: absent[id(value)] for way, value in _objects.items() if id(value) in absent})
    _settings.apply(modules.settings)
    unpickler = _Unpickler(io.BytesIO(modules.edits))
    unpickler.load()
    _sent.update(getattr(unpickler, "memo").copy())
    if modules.unsent_files is not None:
        _unsent_files.guard(folder, set(modules.unsent_files), modules.nonexistent, own)


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, value: Any) -> Any:
        return value

    def load(self) -> Any:
        loaded = super().load()
        _caches.fill()
        known = [*_objects.values(), *getattr(self, "memo").copy().values(), *_sent.values()]
        functions = (value for value in known if type(value) is FunctionType)
        _absent.watch_type(function for function in functions if _has_own_globals(function))
        return loaded


def _has_own_globals(function: FunctionType) -> bool:
    """Whether they are those of a module of the user's, or have come with it."""
    name = str(function.__globals__.get("__name__"))
    return name.partition(".")[0] in own or getattr(sys.modules.get(name), "__dict__", None) is not function.__globals__


def load(task: BinaryIO) -> Any:
    return _Unpickler(task).load()


def apply(edit: Edit) -> None:
    if edit.way[0] in _failures:
        return
    holder = at(edit.way)
    if edit.form == "file":
        holder.seek(edit.new["contents"])
    elif edit.form in ("list", "cells"):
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
    is_slot = type(getattr(type(holder), key, None)) in (MemberDescriptorType, GetSetDescriptorType)
    return not is_slot and not isinstance(holder, type)


def _set(holder: Any, key: str, value: Any) -> None:
    """Without the user's own hooks, such as `__setattr__`, which have had their effect already."""
    if type(holder) is ContextVar:
        holder.set(value)
    elif key == REGISTERED:
        for kind in value:
            abc.ABCMeta.register(holder, kind)
    elif _is_in_dict(holder, key):
        _own_dict(holder)[key] = value
    else:
        (type if isinstance(holder, type) else object).__setattr__(holder, key, value)


def _own_dict(holder: Any) -> Any:
    has_hook = type(type(holder).__getattribute__) is FunctionType and not issubclass(type(holder), threading.local)
    return object.__getattribute__(holder, "__dict__") if has_hook else vars(holder)


def _delete(holder: Any, key: str) -> None:
    if _is_in_dict(holder, key):
        del vars(holder)[key]
    else:
        (type if isinstance(holder, type) else object).__delattr__(holder, key)


# A job's pickle calls the functions below.


def at(way: Way) -> Any:
    if way[0] in _failures:
        raise _failures[way[0]]
    if way not in _objects:
        raise LookupError(
            f"{name_of(way)} is not made when its module is imported on this node, as it is "
            "where the job was submitted: make it in the function"
        )
    return _objects[way]


def sent(number: int) -> Any:
    return _sent[number]


def attribute(module: str, name: str) -> Any:
    return getattr(importlib.import_module(module), name)


def named_atom(pickled: bytes) -> Any:
    """A number or a string that a module has a name for, as that module's own object if it has this one too."""
    module, name, copy = pickle.loads(pickled)
    own = vars(sys.modules[module]).get(name) if module in sys.modules else None
    return own if type(own) is type(copy) and pickle.dumps(own) == pickle.dumps(copy) else copy


def function(code: CodeType, module: str, closure: tuple[CellType, ...] | None) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), None, None, closure)


def new_class(make: Any, *arguments: Any) -> Any:
    """Without the user's hooks, such as `__init_subclass__`: they ran in the program, and their work has been sent."""
    bases = [base for given in arguments if type(given) is tuple for base in given if isinstance(base, type)]
    metaclasses = [*map(type, bases), *(given for given in arguments if isinstance(given, type))]
    hooks = [(parent, "__init_subclass__") for base in bases for parent in base.__mro__]
    hooks += [(parent, name) for kind in metaclasses for parent in kind.__mro__ for name in _METACLASS_HOOKS]
    with ExitStack() as restoring:
        for owner, name in hooks:
            if name in vars(owner) and owner.__module__.partition(".")[0] in own:
                restoring.callback(type.__setattr__, owner, name, vars(owner)[name])
                type.__delattr__(owner, name)
        return make(*arguments)


def closed_file(name: Any) -> Any:
    with io.StringIO() as file:
        setattr(file, "name", name)
    return file


def view(base: Any, shape: Any, dtype: Any, offset: int, strides: Any, is_writeable: bool) -> Any:
    array: Any = numpy.ndarray(shape, dtype, base, offset, strides)
    array.flags.writeable = is_writeable
    return array


def with_gaps(cells: bytes, shape: Any, dtype: Any, strides: Any, is_writeable: bool) -> Any:
    axes = list(zip(shape, strides, strict=True))
    reaches = [(size - 1) * stride for size, stride in axes]
    room = bytearray(sum(map(abs, reaches)) + dtype.itemsize)
    offset = -sum(reach for reach in reaches if reach < 0)
    distinct = [size if stride else 1 for size, stride in axes]
    view(room, distinct, dtype, offset, strides, True)[...] = numpy.frombuffer(cells, dtype).reshape(distinct)
    return view(room, shape, dtype, offset, strides, is_writeable)


def view_as(kind: type, array: Any) -> Any:
    """Where it can be, it is made as NumPy unpickles one: its `__array_finalize__` is given no parent."""
    make: Any = numpy.ndarray.__new__
    if array.flags.forc:
        return make(kind, array.shape, array.dtype, array.ravel("K"), 0, array.strides)
    return numpy.ndarray.view(array, kind)


def fill_view(array: Any, attributes: dict[str, Any]) -> None:
    vars(array).update(attributes)


def cell() -> CellType:
    return CellType()


def fill(holder: Any, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        setattr(holder, name, value)


def fill_function(function: FunctionType, state: tuple[Any, Any, dict[str, object]]) -> None:
    fill_named, named, unnamed = state
    fill_named(function, named)
    for name, value in unnamed.items():
        if name not in function.__globals__:
            function.__globals__[name] = _absent.AbsentCallableValue(_unsent_global(name)) if value is ... else value


def script() -> ModuleType:
    """What a kernel has in place of the program's `__main__`."""

    def look_up(name: str) -> Any:
        if name in script_names:
            _absent.refuse(_unsent_global(name))
        raise AttributeError(f"module '__main__' has no attribute {name!r}")

    module = ModuleType("__main__")
    special = {name: value for name, value in vars(sys.modules["__main__"]).items() if name.startswith("__")}
    vars(module).update(special, __getattr__=look_up)
    return module


def _unsent_global(name: str) -> str:
    return f"your script's `{name}` is looked up by its name, and so is not sent: refer to it, or put it in a module"


def fill_enumeration(kind: type, attributes: dict[str, Any]) -> None:
    for name, value in attributes.items():
        if name != "_abc_impl":
            type.__setattr__(kind, name, value)


def member(kind: type, base: Any, arguments: tuple[Any, ...], name: str) -> Any:
    made = base.__new__(kind, *arguments)
    # Its hash is that of its name.
    vars(made)["_name_"] = name
    return made


def heir(kind: type, parent: Any, *arguments: Any) -> Any:
    made = parent.__new__(kind, *arguments)
    if parent is Counter:
        # Its own would call the subclass's `update`.
        dict.update(made, *arguments)
    elif parent.__init__ is not object.__init__:
        parent.__init__(made, *arguments)
    return made


def bare(kind: type, parent: Any, *arguments: Any) -> Any:
    return parent.__new__(kind, *arguments)


def fill_container(value: Any, contents: tuple[Any, list[Any], list[Any], Any, dict[str, Any]]) -> None:
    """By its parent's methods, since the subclass's own have had their effect already."""
    parent, items, pairs, state, attributes = contents
    for item in items:
        parent.append(value, item)
    for key, item in pairs:
        parent.__setitem__(value, key, item)
    if "__dict__" in attributes:
        object.__setattr__(value, "__dict__", attributes.pop("__dict__"))
    fill_heir(value, (state, attributes))


def fill_heir(value: Any, state: tuple[Any, dict[str, Any]]) -> None:
    if state[0] is not None:
        value.__setstate__(state[0])
    for name, part in state[1].items():
        _set(value, name, part)


def read_only(table: Any) -> Any:
    return MappingProxyType(table)


def memory(owner: Any, format: Any, shape: tuple[int, ...], is_read_only: bool) -> memoryview:
    shown = memoryview(owner)
    if (shown.format, shown.shape) != (format, shape):
        shown = shown.cast("B").cast(format, shape)
    return shown.toreadonly() if is_read_only else shown


def blank(kind: Any, *arguments: Any) -> Any:
    return kind.__new__(kind, *arguments)
