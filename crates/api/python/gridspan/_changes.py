"""Finds the values that a program has changed in its modules since it imported them.

The nodes import each module afresh, so they would otherwise compute with what its source says. To
learn what that is, two new interpreters import it here too, with as little of the environment as a
node has. What differs between those two, such as a process id, is left to each process.
"""

import hashlib
import importlib
import os
import pickle
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

import cloudpickle

from ._errors import InvalidJob

# A module's name, and then the attributes or keys that lead to a value.
Place = tuple[Any, ...]
Prints = dict[Place, bytes]

# Classes, and objects that cannot be pickled whole, are compared part by part down to this depth.
_DEPTH = 4
_KEPT_VARIABLES = ("PATH", "LD_LIBRARY_PATH", "HOME", "PYTHONHOME", "PYTHONDONTWRITEBYTECODE")
# Set in the new interpreters, where a module that submits a job as it is imported must not.
_FRESH = "GRIDSPAN_FRESH_IMPORT"

_fresh: dict[tuple[Any, ...], list[Prints]] = {}


def find(own: set[str], installed: set[str], names: set[str], env: Mapping[str, str]) -> dict[Place, Any]:
    """The changed values in the user's `own` packages. Of `installed` ones only the settings count:
    plain values whose names are in capitals, or are among the `names` that the function uses."""
    if _FRESH in os.environ:
        raise InvalidJob("a job is submitted as its module is imported: put it under `if __name__ == ...`")
    packages = own | installed
    loaded = {name: it for name, it in list(sys.modules.items()) if name.partition(".")[0] in packages}
    now: dict[Place, Any] = {}
    for name, module in sorted(loaded.items()):
        if name.partition(".")[0] in own:
            now.update(_values(module, (name,)))
        else:
            now.update(it for it in _settings(module, name) if it[0][1].isupper() or it[0][1] in names)
    if not now:
        return {}
    first, second = _fresh_prints(sorted({place[0] for place in now}), own, env)
    changed = {}
    for place, value in now.items():
        # A module that cannot be imported afresh will say why on the nodes.
        if place[:1] not in first or place not in first and place[0].partition(".")[0] not in own:
            continue
        if first.get(place) != second.get(place):
            warnings.warn(f"{_name(place)} differs at every import, so each node has its own", stacklevel=4)
        elif first.get(place) != _print(value):
            if _pickled(value) is None:
                raise InvalidJob(
                    f"{_name(place)} has changed since its module was imported, and cannot be sent to "
                    "the nodes: set it in the function, or in the module's source"
                )
            changed[place] = value
    return changed


def apply(changed: Mapping[Place, Any]) -> None:
    """On a node. An object is changed in place where it can be, since others may refer to it."""
    for (name, *way, last), value in changed.items():
        holder: Any = importlib.import_module(name)
        for step in way:
            holder = _parts(holder)[step]
        old = _parts(holder).get(last)
        if type(old) is type(value) is dict and old is not value:
            old.clear()
            old.update(value)
        elif type(old) is type(value) is list:
            old[:] = value
        elif isinstance(holder, dict):
            holder[last] = value
        else:
            setattr(holder, last, value)


def _name(place: Place) -> str:
    return ".".join(map(str, place))


def _parts(value: Any) -> Mapping[Any, Any]:
    return value if isinstance(value, dict) else getattr(value, "__dict__", {})


def _values(holder: Any, place: Place) -> Iterator[tuple[Place, Any]]:
    for key, value in list(_parts(holder).items()):
        is_pythons = not isinstance(holder, dict) and str(key).startswith(("__", "_abc_", "@"))
        # A class's methods and properties are part of its source.
        is_source = isinstance(holder, type) and hasattr(value, "__get__") and _is_from(holder, value)
        if is_pythons or is_source or isinstance(value, ModuleType) or not isinstance(key, (str, int)):
            continue
        is_own_class = isinstance(value, type) and value.__module__ == place[0]
        if len(place) < _DEPTH and (is_own_class or _parts(value) and _pickled(value) is None):
            yield from _values(value, (*place, key))
        else:
            yield (*place, key), value


def _is_from(holder: type, member: Any) -> bool:
    return getattr(member, "__module__", None) != "__main__" or holder.__module__ == "__main__"


def _settings(module: ModuleType, name: str) -> Iterator[tuple[Place, Any]]:
    for key, value in list(_parts(module).items()):
        if isinstance(value, (int, float, complex, str)) and not key.startswith("_"):
            yield (name, key), value


def _pickled(value: Any) -> bytes | None:
    try:
        return bytes(cloudpickle.dumps(sorted(map(repr, value)) if isinstance(value, set) else value))
    except Exception:
        return None


def _print(value: Any) -> bytes:
    """Two values that cannot be pickled count as equal if they are of one type."""
    return hashlib.blake2b(_pickled(value) or type(value).__qualname__.encode()).digest()


def _fresh_prints(names: list[str], own: set[str], env: Mapping[str, str]) -> list[Prints]:
    files = (getattr(sys.modules[name], "__file__", None) for name in names)
    dates = tuple((file, os.stat(file).st_mtime_ns) for file in files if file and os.path.exists(file))
    key = (tuple(names), dates, str(env))
    if key not in _fresh:
        variables = {name: os.environ[name] for name in _KEPT_VARIABLES if name in os.environ}
        variables.update({name: str(value) for name, value in env.items()})
        variables.update(PYTHONPATH=os.pathsep.join(map(os.path.abspath, sys.path)), PYTHONHASHSEED="0")
        with tempfile.TemporaryDirectory(prefix="gridspan-") as folder:
            outputs = [Path(folder, ".first"), Path(folder, ".second")]
            code = "import sys, gridspan._changes as changes; changes._report(*sys.argv[1:])"
            children = [
                subprocess.Popen(
                    [sys.executable, "-c", code, output, ",".join(own), *names],
                    cwd=folder,
                    env={**variables, _FRESH: "1"},
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
                for output in outputs
            ]
            if any([child.wait() for child in children]):
                raise InvalidJob(f"Python ends when it imports {', '.join(names)} afresh, as a node would")
            _fresh[key] = [pickle.loads(output.read_bytes()) for output in outputs]
    return _fresh[key]


def _report(output: str, own: str, *names: str) -> None:
    """In a new interpreter: writes what each module holds once all have been imported."""
    modules = dict(_imported(names))
    prints: Prints = {(name,): b"" for name in modules}
    for name, module in modules.items():
        is_own = name.partition(".")[0] in own.split(",")
        values = _values(module, (name,)) if is_own else _settings(module, name)
        prints.update((place, _print(value)) for place, value in values)
    Path(output).write_bytes(pickle.dumps(prints))


def _imported(names: Iterable[str]) -> Iterator[tuple[str, ModuleType]]:
    for name in names:
        try:
            yield name, importlib.import_module(name)
        except Exception:
            continue
