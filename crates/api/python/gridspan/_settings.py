"""Finds the settings that a program has given to installed packages, which nodes import afresh.

A package's plain values differ from a fresh import's also by its own doing: it counts, and notes what it has loaded.
To send those would mislead it on a node. So a value is a setting only if the user's code names it, or names a function
that stores an argument there, and the package never gives it a value of its own making.
"""

import ast
import functools
import importlib
import re
import sys
import threading
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress
from contextvars import ContextVar
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy

from . import _words

Step = tuple[bool, str]
"""Whether it leads to an item and not to an attribute, and its key."""
Place = tuple[str, tuple[Step, ...]]
"""A module's name, and the steps from there."""
Values = dict[Place, object]

# As deep as `package.config._options["mode"]["order"]`.
_MOST_STEPS = 4
# A larger dictionary is data or a cache.
_LARGEST_TABLE = 1000
_PLAIN = frozenset({type(None), bool, int, float, complex, str})
# The ways to change a table that `_stores` does not see.
_CHANGES_IN_PLACE = re.compile(r"\.update\((?!\*\*\w+\)|\w+\))|\.(setdefault|pop)\(|\[\w+\] *[-+|]?=(?!=)|\|=")
_CASTS = frozenset({"bool", "float", "int", "str", "tuple", "list", "dtype"})
# Among the values, it marks an object to which the program may have added some.
_HOLDER = ...


def held(packages: Collection[str]) -> Values:
    """The plain values that these packages hold now."""
    values: Values = {}
    modules = sorted(item for item in sys.modules.copy().items() if item[0].partition(".")[0] in packages)
    level: list[tuple[Place, Any]] = [((name, ()), module) for name, module in modules]
    seen: set[int] = set()
    for _ in range(_MOST_STEPS):
        holders, level = level, []
        for (module, steps), holder in holders:
            values[module, steps] = _HOLDER
            for step, part in _parts(holder).items():
                if _is_plain(part):
                    values[module, (*steps, step)] = repr(part)
                elif id(part) not in seen and _may_hold_settings(part, packages):
                    seen.add(id(part))
                    level.append(((module, (*steps, step)), part))
    return values


def changed(imported: Values, words: Collection[str] | None) -> Values:
    """The settings that differ now from what `held` gave, with their values. With `words`, only those that these name."""
    settings: Values = {}
    for module, steps in (place for place, value in imported.items() if value is _HOLDER):
        for step, part in _parts(_at((module, steps))).items():
            place = module, (*steps, step)
            differs = _is_plain(part) and imported.get(place, "") not in (None, repr(part))
            if differs and _is_setting(place, words, imported.get(place)):
                settings[place] = part
            elif words is not None and imported.get(place, "None") == "None" and _is_later_table(place, part, words):
                settings[place] = dict(part)
    return settings


def apply(settings: Values) -> None:
    """On a node. A package that it lacks matters only if it is used, and then fails."""
    for (module, (*steps, (is_item, key))), value in settings.items():
        with suppress(ImportError):
            importlib.import_module(module)
        holder = _at((module, tuple(steps)))
        if type(holder) is ContextVar:
            holder.set(value)
        elif issubclass(type(holder), type):
            setattr(holder, key, value)
        elif holder is not None:
            (holder if is_item else _attributes(holder))[key] = value


def name_of(place: Place) -> str:
    return ".".join([place[0], *(key for _, key in place[1])])


def _is_plain(value: Any) -> bool:
    if type(value) in (tuple, list):
        return len(value) <= _LARGEST_TABLE and all(type(part) in _PLAIN and _is_plain(part) for part in value)
    is_cell_type = type(value) is type and value.__module__ in ("builtins", "numpy") and value in numpy.ScalarType
    if type(value) is int:
        # Python refuses to print a very long one.
        return value.bit_length() <= 64
    return type(value) in _PLAIN or is_cell_type or issubclass(type(value), (numpy.dtype, numpy.number))


def _may_hold_settings(value: Any, packages: Collection[str]) -> bool:
    kind = type(value)
    if issubclass(kind, (dict, ContextVar, threading.local)) or kind.__name__ in ("SimpleNamespace", "Namespace"):
        return True
    module = vars(value if issubclass(kind, type) else kind).get("__module__")
    return not issubclass(kind, (ModuleType, FunctionType)) and str(module).partition(".")[0] in packages


def _attributes(holder: Any) -> Any:
    with suppress(AttributeError, TypeError):
        return (threading.local if issubclass(type(holder), threading.local) else object).__getattribute__(holder, "__dict__")
    return {}


def _parts(holder: Any) -> dict[Step, Any]:
    """Without running any of the package's code."""
    if type(holder) is ContextVar:
        with suppress(LookupError):
            return {(False, "value"): holder.get()}
    is_table = issubclass(type(holder), dict) and dict.__len__(holder) <= _LARGEST_TABLE
    tables = (False, list(_attributes(holder).items())), (True, list(dict.items(holder)) if is_table else [])
    return {
        (is_item, key): part for is_item, pairs in tables for key, part in pairs if type(key) is str and key[:2] != "__"
    }


def _at(place: Place) -> Any:
    found: Any = sys.modules.get(place[0])
    for is_item, key in place[1]:
        if type(found) is ContextVar:
            found = _parts(found).get((is_item, key))
        elif is_item:
            found = dict.get(found, key) if issubclass(type(found), dict) else None
        else:
            found = _attributes(found).get(key)
    return found


def _is_setting(place: Place, words: Collection[str] | None, imported: object) -> bool:
    module, steps = place
    holder, keys = _at((module, steps[:-1])), [key for _, key in steps]
    if type(holder) is ContextVar:
        keys.pop()
    # A public table is there to be set, though the package also fills it from its defaults and its files.
    is_public = imported is not None and steps[-1][0] and not keys[-2].startswith("_")
    if is_public and type(holder) is not dict and str(imported).startswith("'"):
        # What began as a string is neither a count nor a flag, and such a table works out what follows from it.
        return words is None or keys[-1] in words
    targets = [keys[-1], *(f"{table}[]" for table in keys[-2:-1] if not is_public)]
    package = module.partition(".")[0]

    def stores(modules: Collection[str]) -> list[_Store]:
        return [store for name in modules for target in targets for store in _stores(name, target)]

    near = {module, str((holder if isinstance(holder, type) else type(holder)).__module__)}
    names = keys[-1], keys[-1].lstrip("_"), f"set_{keys[-1].lstrip('_')}"
    if words is not None and not any(name in words for name in (*names, *(store.setter for store in stores(near)))):
        return False
    # A module's global is stored only by that module, but any may store into an object that it has imported.
    modules = [name for name in list(sys.modules) if name.partition(".")[0] == package] if steps[1:] else [module]
    return all(store.setter for store in stores(modules))


def _is_later_table(place: Place, table: Any, words: Collection[str]) -> bool:
    """Whether these are settings in a table that the package makes at its first use, as scikit-learn does.

    A node that is given the table skips what makes it, so that must do nothing else.
    """
    module, steps = place
    if type(table) is not dict or len(table) > _LARGEST_TABLE or not all(map(_is_plain, table.values())):
        return False
    if not all(type(key) is str for key in table) or not any(key in words for key in table):
        return False
    stores = _stores(module, steps[-1][1])
    if not stores or not all(store.is_default for store in stores):
        return False
    # A table in which the package notes anything by itself is its state.
    modules = [name for name in list(sys.modules) if name.partition(".")[0] == module.partition(".")[0]]
    is_set = all(store.setter for name in modules for key in table for store in _stores(name, key))
    return is_set and not _CHANGES_IN_PLACE.search(_words.source(_attributes(sys.modules.get(module)).get("__file__")))


class _Store(NamedTuple):
    """An assignment within one of a package's functions."""

    setter: str | None
    """The function's name, if it only stores what it was given. A cache also asks for that, or returns something."""
    is_default: bool
    """Whether it stores a filled table or a copy of one, and the function stores and calls nothing else."""


def _stores(module: str, target: str) -> list[_Store]:
    source = _words.source(_attributes(sys.modules.get(module)).get("__file__"))
    return _stores_in(source).get(target, []) if target.removesuffix("[]") in source else []


@functools.lru_cache(256)
def _stores_in(source: str) -> Mapping[str, list[_Store]]:
    """By the name of a global, an attribute or an item. `table[]` stands for any item of `table`."""
    stores = defaultdict(list)
    for function in ast.walk(ast.parse(source)):
        if not isinstance(function, (ast.FunctionDef, ast.AsyncFunctionDef)) or function.name == "__init__":
            continue
        nodes = list(ast.walk(function))
        given = {node.arg for node in nodes if isinstance(node, ast.arg)}
        loops = (ast.walk(node.target) for node in nodes if isinstance(node, ast.For))
        given.update(name.id for names in loops for name in names if isinstance(name, ast.Name))
        shared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
        found: list[tuple[str, bool]] = []
        for node in nodes:
            if isinstance(node, (ast.Assign, ast.AnnAssign, ast.AugAssign)):
                is_given = not isinstance(node, ast.AugAssign) and _bare_name(node.value) in given
                for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                    found += [(name, is_given) for name in _names_stored(target, shared)]
        tests = (ast.walk(node.test) for node in nodes if isinstance(node, ast.If))
        asked = {name for parts in tests for part in parts for name in _names_stored(part, shared)}
        returns = any(isinstance(node, ast.Return) and node.value for node in nodes)
        is_setter = not returns and all(is_given and name not in asked for name, is_given in found)
        is_default = len(found) == 1 and _only_makes_a_table(nodes)
        for name, _ in found:
            stores[name].append(_Store(function.name if is_setter else None, is_default))
    return stores


def _only_makes_a_table(nodes: Collection[ast.AST]) -> bool:
    """A cache begins empty."""
    calls = [node.func for node in nodes if isinstance(node, ast.Call)]
    names = {getattr(call, "id", None) or getattr(call, "attr", None) for call in calls}
    values = [node.value for node in nodes if isinstance(node, ast.Assign)]
    is_filled = any(
        isinstance(value, ast.Dict) and value.keys or isinstance(value, ast.Call) and ast.unparse(value) != "dict()"
        for value in values
    )
    return is_filled and names <= {"hasattr", "getattr", "dict", "copy", "deepcopy"}


def _bare_name(value: ast.expr | None) -> str | None:
    match value:
        case ast.Name(id=name):
            return name
        case ast.Call(func=ast.Name(id=cast) | ast.Attribute(attr=cast), args=[argument]) if cast in _CASTS:
            return _bare_name(argument)
    return None


def _names_stored(target: ast.AST, shared: Collection[str]) -> Iterator[str]:
    match target:
        case ast.Name(id=name) if name in shared:
            yield name
        case ast.Attribute(attr=name) | ast.Subscript(slice=ast.Constant(value=str(name))):
            yield name
        case ast.Subscript(value=ast.Name(id=name) | ast.Attribute(attr=name)):
            yield f"{name}[]"
        case ast.Tuple(elts=parts) | ast.List(elts=parts):
            for part in parts:
                yield from _names_stored(part, shared)
