"""What a program's modules hold, as a graph of objects that two processes can compare.

An object has a kind, and parts under keys. A part is another object, or an atom: a value such as a
number, which has no identity worth keeping. The way to an object is the keys that lead to it from a module.
"""

import abc
import ctypes
import enum
import functools
import itertools
import marshal
import os
import pickle
import random
import re
import sys
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field
from pathlib import PurePath
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, Literal

import cloudpickle
import numpy

from . import _caches
from ._absent import Absent
from ._compiled import digest, is_closed_file, is_open_file, state_of

Way = tuple[Any, ...]
# How an object is given other parts. One that is "whole" cannot be, and is replaced.
Form = Literal["attributes", "items", "list", "table", "cells", "file", "tuple", "whole"]

_NUMBERS = frozenset({type(None), bool, int, float, complex})
_PLAIN = _NUMBERS | {str, bytes}
_ADDRESS = re.compile(r"0x[0-9a-fA-F]+")
# Python keeps these for itself, and they differ from process to process.
_INTERNAL = frozenset(
    {"__builtins__", "__cached__", "__dict__", "__file__", "__firstlineno__", "__loader__", "__path__"}
    | {"__slotnames__", "__spec__", "__warningregistry__", "__weakref__", "_abc_impl"}
)
WEAK = (weakref.WeakKeyDictionary, weakref.WeakValueDictionary, weakref.WeakSet)
# An object may make up new parts for ever as it is pickled.
_LONGEST_WAY = 500
# Installed modules are searched so deep, as for `library.PRESETS["water"]`, for what the user's share with them.
_INSTALLED_DEPTH = 3
# The key of the classes that an abstract one has registered.
REGISTERED = "__registered__"
# The encoding of an open file follows the process's locale.
_ENCODING = re.compile(r" encoding='[^']*'")
PICKLING_HOOKS = {"__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__getnewargs__", "__getnewargs_ex__"}
_HEAP_TYPE = 1 << 9
_BASE = vars(numpy.ndarray)["base"]
# The key of a part that says that an object has more state than it shows.
HIDDEN = "hidden state"
# From this length, a list or a dictionary of plain values is compared in one piece, which is far quicker.
_TABLE_LENGTH = 1000


@dataclass(frozen=True)
class Atom:
    type: str
    value: object
    """`None` if it differs at every import."""


@dataclass
class Vertex:
    """An object, described for another process. A part is an atom, or the index of a vertex."""

    way: Way
    kind: object
    form: Form
    parts: dict[Any, Atom | int] = field(default_factory=dict)
    installed_way: Way | None = None
    """Where an installed module holds it too."""
    is_installed: bool = False
    """Whether it lies within an installed package's own state, which each process makes afresh."""


@dataclass(frozen=True)
class Reader:
    """Takes objects apart, in the same way in every process."""

    own: Collection[str]
    """The user's own packages. Of other modules only the settings are read: numbers and strings."""
    roots: Sequence[str] = ()
    """The folders that hold them here. A path within one is the same wherever the folder is."""

    def is_own(self, module: object) -> bool:
        return isinstance(module, str) and module.partition(".")[0] in self.own

    def walk(self, modules: Sequence[str]) -> Iterator[tuple[Any, Vertex]]:
        """Each object that the modules hold, the modules first."""
        seen: dict[int, tuple[int, Any]] = {}
        pending = deque[tuple[Any, Way, bool]]((sys.modules[name], (name,), True) for name in modules)
        while pending:
            value, way, is_held = pending.popleft()
            kind, form, parts = self.open(value)
            # What lies within a whole object is that object's affair, and may be a copy made for its pickle.
            is_code = type(value) in (FunctionType, CellType) or issubclass(type(value), type)
            is_users = form == "attributes" and (is_code or self.is_own(type(value).__module__))
            is_view = issubclass(type(value), numpy.ndarray) and "base" in parts
            vertex = Vertex(way, kind, form if is_held or is_users else "whole")
            for key, part in parts.items() if len(way) < _LONGEST_WAY else ():
                atom = self.atom(part, way)
                if atom is None and id(part) not in seen:
                    seen[id(part)] = len(modules) + len(seen), part
                    pending.append((part, (*way, key), vertex.form != "whole" or is_held and is_view))
                vertex.parts[key] = atom or seen[id(part)][0]
            yield value, vertex

    def installed_ways(self) -> dict[int, Way]:
        """By their ids, the objects that installed modules hold."""
        ways: dict[int, Way] = {}
        level: list[tuple[Way, Any]] = [((name,), it) for name, it in list(sys.modules.items())]
        level = [(way, it) for way, it in level if not self.is_own(way[0]) and way[0] != "__main__"]
        for _ in range(_INSTALLED_DEPTH):
            holders, level = level, []
            for way, holder in holders:
                for key, part in list(_held_by(holder).items()):
                    is_shared = type(part) not in _PLAIN and not issubclass(type(part), ModuleType)
                    if is_shared and type(key) in (str, int) and id(part) not in ways and key not in _INTERNAL:
                        ways[id(part)] = (*way, key)
                        level.append(((*way, key), part))
        return ways

    def atom(self, value: Any, holder: Way = ()) -> Atom | None:
        print = self._print(value)
        if print is None and len(holder) == 1 and not self.is_own(holder[0]):
            print = _text(value)
        return None if print is None else Atom(type(value).__qualname__, print)

    def _print(self, value: Any) -> object:
        kind = type(value)
        if kind is str or issubclass(kind, PurePath):
            text = str(value)
            root = next((it for it in self.roots if f"{text}/".startswith(f"{it}/")), None)
            return ("within", text[len(root) :]) if root else text
        if kind in _PLAIN:
            return digest(value) if kind is bytes else hex(value) if kind is int else repr(value)
        if kind is tuple:
            atoms = tuple(map(self.atom, value))
            return atoms if all(atoms) else None
        if issubclass(kind, ModuleType):
            name = vars(value).get("__name__", "")
            return name if sys.modules.get(name) is value else None
        if kind is FunctionType or issubclass(kind, type):
            is_built_in = kind is not FunctionType and not value.__flags__ & _HEAP_TYPE
            is_installed = not self.is_own(value.__module__) and _is_importable(value)
            return (str(value.__module__), value.__qualname__) if is_built_in or is_installed else None
        return name_in_process(value)

    def open(self, value: Any) -> tuple[object, Form, dict[Any, Any]]:
        """An object's kind, form and parts. Two of one kind whose parts are the same are the same."""
        kind = type(value)
        if issubclass(kind, Absent):
            return "absent", "whole", {}
        if issubclass(kind, ModuleType):
            parts = _attributes(value)
            if not self.is_own(value.__name__):
                parts = {key: it for key, it in parts.items() if _is_setting(key, it)}
            return ("module", value.__name__), "attributes", parts
        if issubclass(kind, type):
            parts = {**_attributes(value), "__bases__": value.__bases__}
            if issubclass(kind, abc.ABCMeta):
                registered = [it() for it in getattr(abc, "_get_dump")(value)[0]]
                parts[REGISTERED] = tuple(sorted((it for it in registered if it is not None), key=_text))
            # A member is pickled by its name, so an enumeration with other members is sent as a whole.
            members = value.__members__.items() if issubclass(value, enum.Enum) else ()
            listed = tuple((name, _order(member._value_), _text(member)) for name, member in members)
            return ("class", str(value.__module__), value.__qualname__, kind.__qualname__, listed), "attributes", parts
        if kind is FunctionType:
            if value.__globals__ is vars(functools) and "_clear_cache" in vars(value):
                # What `singledispatch` has looked up follows from its registry.
                getattr(value, "_clear_cache")()
            parts = {name: getattr(value, name) for name in ("__defaults__", "__kwdefaults__", "__name__", "__doc__")}
            parts.update(vars(value), __closure__=value.__closure__)
            return ("function", value.__globals__.get("__name__"), _code(value.__code__)), "attributes", parts
        if kind is _caches.CACHED and self.is_own(value.__module__):
            return "cache", "whole", {**_instance(value), "entries": _caches.entries(value)}
        if kind is CellType:
            with suppress(ValueError):
                return "cell", "attributes", {"cell_contents": value.cell_contents}
            return "cell", "attributes", {}
        if kind is ContextVar:
            with suppress(LookupError):
                return ("context", value.name), "attributes", {"value": value.get()}
            return ("context", value.name), "attributes", {}
        if issubclass(kind, threading.local):
            own = threading.local.__getattribute__(value, "__dict__")
            return ("thread's", kind.__qualname__), "attributes", {**_instance(value), **own}
        if issubclass(kind, WEAK):
            return "weak", "table", {"__class__": kind, **dict(enumerate(_weak_entries(value)))}
        if kind in (dict, list) and (numbers := self._table_digest(value)):
            return ("table", kind.__name__), "table" if kind is dict else "list", {"numbers": numbers}
        if kind is dict:
            if all(type(key) in (str, int) for key in value):
                return "dict", "items", dict(value)
            return "pairs", "whole", dict(enumerate(it for pair in list(value.items()) for it in pair))
        if kind is list:
            are_numbers = _NUMBERS.issuperset(map(type, value))
            return "list", "list", {"numbers": repr(value).encode()} if are_numbers else dict(enumerate(value))
        if kind is tuple:
            return "tuple", "tuple", dict(enumerate(value))
        if kind in (set, frozenset):
            members = value if all(map(has_steady_hash, value)) else in_order(value)
            return kind.__name__, "whole", dict(enumerate(members))
        if kind in (numpy.ndarray, numpy.memmap) and not value.dtype.hasobject:
            layout = "array", repr(value.dtype), value.shape, value.flags.writeable
            if (offset := offset_in_base(value)) is not None:
                return (layout, value.strides, offset), "whole", {"base": base_of(value)}
            cells = numpy.ascontiguousarray(value).reshape(-1).view("u1")
            form: Form = "cells" if value.flags.owndata and value.flags.writeable else "whole"
            return (layout, value.strides, form), form, {"cells": digest(cells.data)}
        if self.is_view_with_attributes(value):
            place = repr(value.dtype), value.shape, value.flags.writeable, value.strides, offset_in_base(value)
            return ("view", place), "whole", {**_instance(value), "base": base_of(value)}
        if issubclass(kind, enum.Enum):
            return ("member", kind.__qualname__, _text(value)), "attributes", _instance(value)
        if is_generator(kind):
            return "generator", "whole", {"state": pickle.dumps(value), "is_unseeded": _is_unseeded(value)}
        return _open_instance(value, self)

    def is_view_with_attributes(self, value: Any) -> bool:
        """Whether it shows a plain array's cells through a subclass, as a masked array does.

        NumPy would pickle a copy of the cells. A class that has its own way to be pickled keeps it.
        """
        kind: Any = type(value)
        if kind is numpy.ndarray or not issubclass(kind, numpy.ndarray) or hasattr(kind, "__slots__"):
            return False
        if kind not in (_masked_array(), numpy.recarray, numpy.matrix):
            hooks = "__reduce__", "__reduce_ex__", "__setstate__"
            is_plain = all(getattr(kind, it) is getattr(numpy.ndarray, it) for it in hooks)
            if not (is_plain and (kind.__module__ == "__main__" or self.is_own(kind.__module__))):
                return False
        return not value.dtype.hasobject and offset_in_base(value) is not None

    def _table_digest(self, table: Any) -> bytes | None:
        if len(table) < _TABLE_LENGTH:
            return None
        level = [*table, *table.values()] if type(table) is dict else table
        while not (kinds := set(map(type, level))) <= _PLAIN:
            if not kinds <= _PLAIN | {tuple}:
                return None
            level = list(itertools.chain.from_iterable(it for it in level if type(it) is tuple))
        # This version of the format does not tell shared values from equal ones.
        contents = marshal.dumps(table, 2)
        return None if any(os.fsencode(it) in contents for it in self.roots) else digest(contents)


def name_of(way: Way) -> str:
    return ".".join(map(str, way))


def _weak_entries(table: Any) -> list[Any]:
    if isinstance(table, weakref.WeakSet):
        return in_order(list(table))
    return [part for pair in list(table.items()) for part in pair]


def is_generator(kind: type) -> bool:
    return kind is random.Random or str(kind.__module__).startswith("numpy.random.") and hasattr(kind, "random")


def _is_unseeded(generator: Any) -> bool:
    seed = getattr(getattr(getattr(generator, "bit_generator", None), "_seed_seq", None), "entropy", None)
    return isinstance(seed, int) and seed >> 80 > 0


def belongs_to_process(value: Any) -> bool:
    """Whether it can be pickled, but a copy would not be the same thing in another process."""
    if is_generator(type(value)):
        # Only NumPy's newer ones show whether they were given a seed.
        return _is_unseeded(value) or not hasattr(value, "bit_generator")
    while type(value) is numpy.ndarray:
        value = value.base
    # A compiled operator would take its library along, which was built for this processor.
    attributes = _held_by(value).values() if not issubclass(type(value), (dict, list, tuple, ModuleType)) else ()
    has_library = any(issubclass(type(it), ctypes.CDLL) for it in (value, *attributes))
    return has_library or issubclass(type(value), (numpy.memmap, tempfile.TemporaryDirectory))


def _open_instance(value: Any, reader: Reader) -> tuple[object, Form, dict[Any, Any]]:
    kind = type(value)
    name = str(kind.__module__), kind.__qualname__
    if is_closed_file(value):
        return name, "whole", {}
    if is_open_file(value):
        return _open_file(value, reader)
    if issubclass(kind, ctypes.CDLL):
        # It gains an attribute for each function that is called.
        calls = {key: (it.argtypes, it.restype) for key, it in vars(value).items() if isinstance(it, value._FuncPtr)}
        declared = {key: repr(it) for key, it in sorted(calls.items()) if it != (None, ctypes.c_int)}
        return name, "whole", {"_name": value._name, **declared}
    with suppress(Exception):
        reducer = cloudpickle.Pickler.dispatch_table.get(kind)
        reduced = reducer(value) if reducer else value.__reduce_ex__(4)
        if isinstance(reduced, str):
            return (name, reduced), "whole", _instance(value)
        make, arguments, state, items, pairs = (*reduced, None, None, None)[:5]
        hooks = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__"
        is_plain = all(getattr(kind, it, None) is getattr(object, it, None) for it in hooks)
        if is_plain and not reducer and len(reduced[1]) == 1 and items is pairs is None:
            return name, "attributes", _instance(value)
        # NumPy and the standard library leave the attributes of a subclass out of its pickle.
        is_heir = reader.is_own(kind.__module__) and (issubclass(kind, numpy.ndarray) or pickling_parent(kind))
        left_out = _instance(value) if is_heir else {}
        pickled = [make, arguments, state, list(items or ()), list(pairs or ())]
        return name, "whole", {**dict(enumerate(pickled)), **left_out}
    parts = _instance(value)
    if parts.keys() - {"__class__"} and getattr(kind, "__new__") is object.__new__:
        return name, "attributes", parts
    state = state_of(value)
    shown = {HIDDEN: True} if state is None else {**state, "text": _placeless(value, reader.roots)}
    return name, "whole", {**parts, **shown}


def _open_file(file: Any, reader: Reader) -> tuple[object, Form, dict[Any, Any]]:
    """What is written to one that cannot be read is output, and no state: each process has its own."""
    kind = str(type(file).__module__), type(file).__qualname__
    text = _placeless(getattr(file, "name", None), reader.roots)
    if not file.readable():
        return ("output", kind), "whole", {"name": text}
    if not file.writable():
        with suppress(OSError):
            return (kind, text), "file", {"position": file.tell()}
    return kind, "whole", {HIDDEN: True}


def _placeless(value: Any, roots: Sequence[str]) -> str:
    """Its text, without the folders that differ between processes, as in the name of an open file."""
    text, folders = _ENCODING.sub("", _text(value)), list(roots)
    with suppress(OSError):
        folders.append(os.getcwd())
    for folder in sorted(folders, key=len, reverse=True):
        text = text.replace(f"{folder}/", "")
    return text


def _held_by(holder: Any) -> Mapping[Any, Any]:
    if type(holder) in (list, tuple):
        return dict(enumerate(holder))
    with suppress(Exception):
        return holder if type(holder) is dict else dict(object.__getattribute__(holder, "__dict__"))
    return {}


def is_another_at(way: Way, value: Any) -> bool:
    """Whether an installed module holds something there, which is not this value."""
    found: Any = sys.modules
    for key in way:
        found = _held_by(found).get(key)
    return found is not None and found is not value


def _masked_array() -> Any:
    # Importing `numpy.ma` would slow every kernel's start.
    return getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)


def left_out_of_pickle(array: Any) -> dict[str, Any]:
    """The attributes of a subclass's array, unless the class has its own way to be pickled."""
    kind, masked = type(array), _masked_array()
    hooks, parent, pickled = ["__reduce__", "__reduce_ex__"], numpy.ndarray, ["__class__"]
    if masked and issubclass(kind, masked):
        hooks, parent, pickled = [*hooks, "__getstate__"], masked, [*pickled, "_mask", "_fill_value"]
    if any(getattr(kind, it) is not getattr(parent, it) for it in hooks):
        return {}
    return {name: it for name, it in _instance(array).items() if name not in pickled}


def pickling_parent(kind: type) -> type | None:
    """Its nearest parent in the standard library, if that alone decides how its objects are pickled."""
    standard = [parent for parent in kind.__mro__ if str(parent.__module__).partition(".")[0] in sys.stdlib_module_names]
    owner = next(parent for parent in kind.__mro__ if PICKLING_HOOKS & vars(parent).keys())
    if owner is object or owner not in standard or issubclass(kind, enum.Enum):
        return None
    return next(parent for parent in standard if owner in parent.__mro__)


def own_attributes(value: Any) -> dict[str, Any]:
    return {name: part for name, part in _instance(value).items() if name != "__class__"}


def is_compiled(kind: type) -> bool:
    """Whether compiled code of this very class makes its objects."""
    return type(vars(kind).get("__new__")) is BuiltinFunctionType


def globals_of(code: CodeType) -> set[str]:
    """The global names that it uses, also in the functions within it."""
    return set(sys.modules[cloudpickle.Pickler.__module__]._extract_code_globals(code))


def plain_view(array: Any) -> Any:
    """Without a subclass's own attributes and methods."""
    return numpy.ndarray.view(array, numpy.ndarray)


def base_of(array: Any) -> Any:
    """What holds a view's cells. Behind a subclass, NumPy names only the next view."""
    base = _BASE.__get__(array)
    while issubclass(type(base), numpy.ndarray) and _BASE.__get__(base) is not None:
        base = _BASE.__get__(base)
    return base


def offset_in_base(array: Any) -> int | None:
    """For a view of a plain array, the number of bytes between their starts."""
    base, array = base_of(array), plain_view(array)
    if type(base) is numpy.ndarray and base.flags.owndata and base.flags.forc and array.size:
        return int(array.ctypes.data - base.ctypes.data)
    return None


def name_in_process(value: Any) -> tuple[str, str] | None:
    """The module and the name of something that each process has for itself."""
    if value is os.environ:
        return "os", "environ"
    if type(value) is dict and type(name := value.get("__name__")) is str:
        return (name, "__dict__") if getattr(sys.modules.get(name), "__dict__", None) is value else None
    names = "modules", "path", "stdin", "stdout", "stderr"
    return next((("sys", it) for it in names if value is getattr(sys, it)), None)


def in_order(members: Collection[Any]) -> list[Any]:
    """A set's members, in an order that does not depend on this process's hashes."""
    return sorted(members, key=_order)


def has_steady_hash(value: Any) -> bool:
    """Whether it is the same in every process."""
    if type(value) is tuple:
        return all(map(has_steady_hash, value))
    is_number = type(value) in (bool, int, float, complex) or isinstance(value, numpy.number)
    return is_number and bool(value == value)  # noqa: PLR0124 (the hash of a NaN is its address)


def _order(value: Any) -> str:
    if type(value) in (tuple, frozenset):
        return str(list(map(_order, value if type(value) is tuple else in_order(value))))
    return repr(value) if type(value) in _PLAIN else _text(value) + _text(getattr(value, "__dict__", None))


def _text(value: Any) -> str:
    try:
        return without_addresses(repr(value))
    except Exception:
        return ""


def without_addresses(text: str) -> str:
    return _ADDRESS.sub("", text)


def _code(code: CodeType) -> object:
    """What the code does, wherever it stands in whichever file."""
    constants = [_code(it) if isinstance(it, CodeType) else _order(it) for it in code.co_consts]
    arguments = code.co_argcount, code.co_posonlyargcount, code.co_kwonlyargcount, code.co_flags
    steps = code.co_code, getattr(code, "co_exceptiontable", None)
    return digest(repr((steps, constants, arguments, code.co_names, code.co_varnames, code.co_freevars)).encode())


def _is_importable(value: Any) -> bool:
    found: Any = None if value.__module__ == "__main__" else sys.modules.get(value.__module__)
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is value


def _is_setting(key: str, value: Any) -> bool:
    return isinstance(value, (int, float, complex, str)) and not key.startswith("_")


def _attributes(holder: Any) -> dict[Any, Any]:
    return {key: it for key, it in list(vars(holder).items()) if key not in _INTERNAL}


def _instance(value: Any) -> dict[Any, Any]:
    parts: dict[Any, Any] = {"__class__": type(value)}
    with suppress(Exception):
        parts.update(object.__getattribute__(value, "__dict__"))
    if type(value) is numpy.vectorize:
        # A cache, which cannot be pickled once it has been used.
        parts.pop("_ufunc", None)
    for base in type(value).__mro__:
        for name, slot in vars(base).items() if "__slots__" in vars(base) else ():
            if type(slot).__name__ == "member_descriptor":
                with suppress(AttributeError):
                    parts[name] = slot.__get__(value)
    return parts
