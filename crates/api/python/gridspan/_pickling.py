"""Pickles a job's function with the state of the user's own modules, and finds the modules that it needs.

Those are sent as source files, and imported on the nodes. The environment's packages are not sent.
"""

import ast
import copyreg
import dataclasses
import dis
import importlib.util
import inspect
import io
import os
import pickle
import re
import shutil
import site
import sys
import sysconfig
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path, PurePath
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy

from . import _caches, _changes, _fresh, _graph, _restore, _stale
from ._errors import InvalidJob, argument
from ._kernel import CHANGES, MODULES, TASK

_TAG = re.compile("[0-9a-f]{32}")
# A package's tables and templates go with its code. A larger file is data, to be broadcast.
_LARGEST_DATA_BYTES = 1 << 20
# The date of a source file is part of its archive, and touching it must not make another job.
_FIXED_DATE_S = 1_000_000_000


class _Call:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self.reduced: tuple[Any, ...] = function, arguments

    def __reduce__(self) -> Any:
        return self.reduced


def _set_in_order(members: Any) -> _Call:
    """In the order of this process's hashes, a retry would be another job."""
    ordered = tuple(_graph.in_order(members))
    if type(members) is frozenset:
        return _Call(frozenset, ordered)
    # It is made first and filled afterwards, since its members may refer to it.
    call = _Call(set)
    call.reduced += (ordered, None, None, set.update)
    return call


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Notes the modules that the pickle refers to or imports."""

    def __init__(self, reader: _graph.Reader, changes: _changes.Changes) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self.reader, self.changes = reader, changes
        self.modules: set[str] = set()
        self.names: set[str] = set()
        self.calls: dict[int, tuple[Any, _Call]] = {}
        self.recomputed: dict[str, str] = {}
        """The cached functions of which some result is not sent, each with the reason."""
        self.arrays: dict[int, Any] = {}
        """Those that were pickled with their cells, by their ids."""

    def sequel(self) -> "_Pickler":
        """For a second pickle, which refers to this one's objects in place of copying them."""
        sequel, memo = _Pickler(self.reader, self.changes), self.memo.copy()
        sequel.modules, sequel.names, sequel.globals_ref = self.modules, self.names, self.globals_ref
        sequel.recomputed, sequel.arrays = self.recomputed, self.arrays
        stood_for = {id(call): value for value, call in self.calls.values()}
        for number, pickled in memo.values():
            value = stood_for.get(id(pickled), pickled)
            sequel.calls[id(value)] = value, _Call(_restore.sent, number)
        return sequel

    def persistent_id(self, value: Any) -> _Call | None:
        """Unlike `reducer_override`, this is also asked about sets, lists and dictionaries."""
        if type(value) in (str, bytes, int, float, tuple):
            return None
        if id(value) not in self.calls:
            if id(value) in self.changes.ways:
                call = _Call(_restore.at, self.changes.ways[id(value)][1])
            elif type(value) in (set, frozenset) and not all(map(_graph.has_steady_hash, value)):
                call = _set_in_order(value)
            elif type(value) is dict and (name := _graph.name_in_process(value)) and self.reader.is_own(name[0]):
                call = _Call(_restore.attribute, *name)
            else:
                return None
            self.calls[id(value)] = value, call
        return self.calls[id(value)][1]

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, ModuleType):
            self.modules.add(value.__name__)
        elif isinstance(value, CodeType):
            self.names.update(value.co_names)
            steps = dis.get_instructions(value)
            self.modules.update(step.argval for step in steps if step.opname == "IMPORT_NAME")
        elif type(value) is _changes.WeakEntries:
            rows = [tuple(map(self._or_absent, row)) for row in value.rows]
            return list, ([row[0] if len(row) == 1 else row for row in rows],)
        elif _graph.is_closed_file(value):
            return _restore.closed_file, (getattr(value, "name", None) if isinstance(value, io.IOBase) else None,)
        elif _graph.bytes_fed(value):
            return self._stand_in(value)
        elif type(value) is numpy.ndarray and not value.dtype.hasobject:
            base = _graph.base_of(value)
            has_base = id(base) in self.changes.ways or id(base) in self.changes.shared_arrays
            if has_base and (offset := _graph.offset_in_base(value)) is not None:
                layout = value.shape, value.dtype, offset, value.strides
                return _restore.view, (base, *layout, value.flags.writeable)
            self.arrays[id(value)] = value
        elif self.reader.is_view_with_attributes(value):
            # NumPy imports some of its modules late, and until then their classes would be sent as copies.
            if type(value).__module__.startswith("numpy."):
                importlib.import_module(type(value).__module__)
            arguments = type(value), _graph.plain_view(value)
            return _restore.view_as, arguments, getattr(value, "__dict__", {}), None, None, _restore.fill_view
        elif self._would_lose_attributes(value):
            make, arguments, cells = value.__reduce__()
            return make, arguments, (cells, _graph.left_out_of_pickle(value)), None, None, _restore.fill_array
        reduced = self._by_value(value) or super().reducer_override(value)
        if reduced is NotImplemented:
            # What is pickled by its name is imported from its module. That includes callable objects
            # such as those of `functools.cache`.
            if callable(value) and isinstance(module := getattr(value, "__module__", None), str):
                self.modules.add(module)
            return reduced
        if not isinstance(value, type):
            return reduced
        # Without the random tag that cloudpickle gives a script's classes, a retry is the same job.
        make, arguments, *rest = reduced
        untagged = (None if isinstance(it, str) and _TAG.fullmatch(it) else it for it in arguments)
        if self._has_hooks(value):
            return (_restore.new_class, (make, *untagged), *rest)
        return (make, tuple(untagged), *rest)

    def _would_lose_attributes(self, value: Any) -> bool:
        """Whether it is an array of a class of the user's, of which NumPy would pickle only the cells."""
        kind: Any = type(value)
        is_array = issubclass(kind, numpy.ndarray) and not issubclass(kind, numpy.memmap)
        is_users = is_array and (kind.__module__ == "__main__" or self.reader.is_own(kind.__module__))
        return is_users and bool(_graph.left_out_of_pickle(value))

    def _has_hooks(self, kind: type) -> bool:
        """Whether the user's own code runs as the class is made."""
        hooked = [it for it in kind.__mro__[1:] if "__init_subclass__" in vars(it)]
        owners = [it.__module__ for it in (*hooked, *inspect.getmro(type(kind)))]
        return any(it == "__main__" or self.reader.is_own(it) for it in owners)

    def _by_value(self, value: Any) -> Any:
        """Code of the user's modules that the nodes' import does not make, so that its name would mislead."""
        if type(value) is CellType:
            return _restore.cell, (), self.reader.open(value)[2], None, None, _restore.fill
        if type(value) is FunctionType:
            module = _graph.name_in_process(value.__globals__)
            if module and self.reader.is_own(module[0]):
                names = "__defaults__", "__kwdefaults__", "__name__", "__qualname__", "__module__", "__doc__"
                state = {name: getattr(value, name) for name in (*names, "__annotations__", *vars(value))}
                arguments = value.__code__, module[0], value.__closure__
                return _restore.function, arguments, state, None, None, _restore.fill
            return self._dynamic_function_reduce(value) if self.reader.is_own(value.__module__) else None
        if isinstance(value, type) and self.reader.is_own(value.__module__):
            return sys.modules[cloudpickle.Pickler.__module__]._dynamic_class_reduce(value)
        if type(value) is _caches.CACHED and (value.__module__ == "__main__" or self.reader.is_own(value.__module__)):
            attributes = {name: it for name, it in vars(value).items() if name != "cache_parameters"}
            making = _caches.function_of(value), value.cache_parameters()
            return _caches.new, making, (attributes, *self._entries(value)), None, None, _caches.restore
        return None

    def _entries(self, cache: Any) -> tuple[Any, ...]:
        """Those of the cache's that can be sent, and a check if one of the others may be stale."""
        entries, sent = _caches.entries(cache), []
        if _ResultTrial(self.reader, self.changes).objection(entries) is None:
            return (entries,)
        name = f"{cache.__module__}.{getattr(cache, '__qualname__', '')}"
        check = _stale.Check(name, sorted(self.reader.own), [])
        for entry in entries:
            if why := _ResultTrial(self.reader, self.changes).objection(entry):
                self.recomputed[name] = why
                check.suspicions += _stale.suspicions(entry, self.changes.settings, self.reader)
            else:
                sent.append(entry)
        return (sent, check) if check.suspicions else (sent,)

    def _stand_in(self, value: Any) -> Any:
        """For a compressor that the program has fed, and that the function may never use."""
        why = f"this {type(value).__name__} was fed before the job, and cannot be sent: make it in the function"
        return _restore.Absent, (why,)

    def _or_absent(self, member: Any) -> Any:
        """A weak collection lists objects that others own, and that the function may never use."""
        kind = type(member)
        if getattr(kind, "__eq__") is object.__eq__ and (why := _Trial(self.reader, self.changes).objection(member)):
            why = f"this {kind.__qualname__} could not be sent to the nodes ({why}): make it in the function"
            return _Call(_restore.Absent, _graph.without_addresses(why))
        return member


class _Trial(_Pickler):
    """Finds out whether a value can be sent. The entries of caches within it have trials of their own."""

    def objection(self, value: Any) -> str | None:
        try:
            self.dump(value)
        except Exception as error:
            return str(error) or type(error).__name__
        return None

    def _entries(self, cache: Any) -> tuple[Any, ...]:
        return ([],)

    def _stand_in(self, value: Any) -> Any:
        return NotImplemented


class _ResultTrial(_Trial):
    """Also objects to a cached result that each kernel must make for itself."""

    def __init__(self, reader: _graph.Reader, changes: _changes.Changes) -> None:
        super().__init__(reader, changes)
        own = [f"{root}/{name}" for root in reader.roots for name in reader.own]
        self.script = getattr(sys.modules["__main__"], "__file__", None)
        self.local_folders = tuple(f"{it}/" for it in (*own, tempfile.gettempdir()))

    def persistent_id(self, value: Any) -> _Call | None:
        # The script's own path goes with each of its functions.
        is_path = issubclass(type(value), (str, PurePath)) and value is not self.script
        if is_path and f"{value}/".startswith(self.local_folders):
            raise ValueError(f"the nodes have no {value}")
        if id(value) not in self.changes.ways and _graph.belongs_to_process(value):
            raise ValueError(f"each process needs its own {type(value).__name__}")
        if id(value) not in self.changes.ways and (_would_not_load(type(value)) or _lacks_arguments(value)):
            raise ValueError(f"a {type(value).__name__} cannot be unpickled")
        return super().persistent_id(value)

    def reducer_override(self, value: Any) -> Any:
        # Code names the file that it came from.
        return (tuple, ()) if type(value) is CodeType else super().reducer_override(value)


def _would_not_load(kind: Any) -> bool:
    """The usual classes whose objects are pickled, but fail as they are loaded. To try would run their `__del__`."""
    if issubclass(kind, BaseException):
        # It is called with the message in place of its own arguments.
        return type(kind.__init__) is FunctionType and kind.__reduce__ is BaseException.__reduce__
    is_made_empty = kind.__reduce_ex__ is object.__reduce_ex__ and kind.__reduce__ is object.__reduce__
    if not is_made_empty or not hasattr(kind, "__getattr__") or hasattr(kind, "__setstate__"):
        return False
    if issubclass(kind, (type, ModuleType)) or hasattr(kind, "__del__") or type(kind.__new__) is FunctionType:
        return False
    try:
        # The object is asked for this while it has no attributes yet.
        return getattr(kind.__new__(kind), "__setstate__", None) is not None
    except Exception:
        return True


def _lacks_arguments(value: Any) -> bool:
    """Whether its class has a `__new__` that takes other arguments than its pickle would give."""
    kind = type(value)
    if type(kind.__new__) is not FunctionType or issubclass(kind, type):
        return False
    try:
        make, arguments = value.__reduce_ex__(4)[:2]
    except Exception:
        return False
    try:
        if make is getattr(copyreg, "__newobj__"):
            inspect.signature(kind.__new__).bind(*arguments)
    except TypeError:
        return True
    return False


def write(task: Any, named: Iterable[str], env: Mapping[str, str], folder: Path, has_id: bool) -> None:
    """Writes the task and the user's own modules to `folder`.

    The edits go beside the modules, so that kernels are not kept warm for a job with other values.
    """
    if _fresh.FRESH in os.environ:
        raise InvalidJob("a job is submitted as its module is imported: put it under `if __name__ == ...`")
    copies, reader, changes = _Copies(folder / MODULES, named, env), _graph.Reader(()), _changes.Changes()
    loaded: list[str] = []
    names: set[str] = set()
    unknown: dict[str, str] = {}
    # An edit may refer to further modules, which may have been changed too.
    while True:
        edits, pickler = _pickle(task, reader, changes)
        with argument("modules", "make its files readable"):
            has_grown = copies.add(pickler.modules)
        if not has_grown and (pickler.names <= names or not loaded):
            break
        names |= pickler.names
        reader = _graph.Reader(set(copies.own), sorted(copies.roots, key=len, reverse=True))
        loaded = [name for name, it in list(sys.modules.items()) if _has_state(name, it, reader, copies.installed)]
        if loaded:
            fresh = _fresh.imported(loaded, copies.own, copies.folder, env)
            changes, unknown = _changes.find(reader, fresh, names), fresh.failures
    for way in dict.fromkeys(changes.unsteady):
        warnings.warn(f"{_name(way)} differs at every import, so each node has its own", stacklevel=4)
    for name, why in pickler.recomputed.items():
        warnings.warn(f"{name} has a result that cannot be sent ({why}), so each node computes its own", stacklevel=4)
    for way in changes.unsteady_arrays if has_id else ():
        warnings.warn(
            f"{_name(way)} differs at every import and is sent, so this program cannot attach to its job if it is "
            "run again: use `zeros` in place of `empty`, or a seed",
            stacklevel=4,
        )
    (folder / TASK).write_bytes(pickler.file.getvalue())
    edited = {edit.way[0] for edit in changes.edits}
    if imported := [name for name in loaded if reader.is_own(name) or name in edited]:
        copies.folder.mkdir(exist_ok=True)
        modules = _restore.Modules(imported, sorted(copies.own), unknown, edits, changes.connections)
        (copies.folder / CHANGES).write_bytes(pickle.dumps(modules))
        os.utime(copies.folder / CHANGES, (_FIXED_DATE_S, _FIXED_DATE_S))


def _has_state(name: str, module: Any, reader: _graph.Reader, installed: set[str]) -> bool:
    if not (reader.is_own(name) or name.partition(".")[0] in installed) or not isinstance(module, ModuleType):
        return False
    return module.__name__ == name and bool(reader.is_own(name) or reader.open(module)[2])


def _pickle(task: Any, reader: _graph.Reader, changes: _changes.Changes) -> tuple[bytes, _Pickler]:
    """The pickle of the edits, and the pickler of the task."""
    first = _Pickler(reader, changes)
    try:
        # Numbers and arrays first, since an object may read them as it is unpickled.
        edits = sorted(changes.edits, key=lambda it: it.form != "cells" and not all(map(reader.atom, it.new.values())))
        first.dump([_Call(_restore.apply, edit) for edit in edits])
    except Exception:
        for edit, key in ((edit, key) for edit in changes.edits for key in edit.new):
            try:
                _Pickler(reader, changes).dump(edit.new[key])
            except Exception as error:
                raise InvalidJob(
                    f"{_name((*edit.way, key))} has changed since its module was imported, and cannot be sent to "
                    f"the nodes ({error}): set it in the function, or in the module's source"
                ) from error
        raise
    second = first.sequel()
    with argument("function", "give a function that refers to no open file, lock or connection"):
        second.dump(task)
    bases = _shared_bases(second.arrays.values())
    if bases and not changes.shared_arrays:
        # Only now is it known that a view would be parted from its array.
        return _pickle(task, reader, dataclasses.replace(changes, shared_arrays={id(it): it for it in bases}))
    return first.file.getvalue(), second


def _shared_bases(sent: Iterable[Any]) -> list[Any]:
    """The arrays that several of these show, one of them in full. To send those in their place costs nothing."""
    groups: dict[int, tuple[Any, list[Any]]] = {}
    for array in sent:
        base = array if _graph.offset_in_base(array) is None else _graph.base_of(array)
        groups.setdefault(id(base), (base, []))[1].append(array)
    return [
        base
        for base, arrays in groups.values()
        if len(arrays) > 1 and base.dtype.isnative and base.flags.writeable and not base.dtype.hasobject
        if any(it.nbytes == base.nbytes and it.flags.forc for it in arrays)
    ]


def _name(way: _graph.Way) -> str:
    return ".".join(map(str, way))


class _Copies:
    """The packages that are sent as files: the user's own, and any that lie outside the environment."""

    def __init__(self, folder: Path, named: Iterable[str], env: Mapping[str, str]) -> None:
        self.folder = folder
        self.own: set[str] = set()
        self.installed: set[str] = set()
        self.roots: set[str] = set()
        self._named = sorted({name.partition(".")[0] for name in named})
        self._seen = {"", "__main__", "gridspan"}
        library = sysconfig.get_path("stdlib")
        folders = [library, f"{library}/lib-dynload", *site.getsitepackages(), site.getusersitepackages()]
        folders += filter(os.path.isabs, str(env.get("PYTHONPATH", "")).split(os.pathsep))
        self._library = {Path(library), Path(library, "lib-dynload")}
        self._on_nodes = {Path(it).resolve() for it in folders}

    def add(self, needed: Iterable[str]) -> bool:
        """Copies those that the nodes lack, and those that these import. Returns whether any has state."""
        known, pending = len(self.own) + len(self.installed), [*needed, *self._named]
        while pending:
            name = pending.pop().partition(".")[0]
            if name in self._seen:
                continue
            self._seen.add(name)
            places = _places(name)
            if name in self._named and not places:
                raise InvalidJob(f"modules: there is no module `{name}` here; put its folder in sys.path")
            for place in places:
                if name in self._named or not (place.parent in self._library or _is_installed(place)):
                    self.own.add(name)
                    self.roots.update([str(place.parent), str(place.parent.resolve())])
                    pending += self._copy(_files(place, _LARGEST_DATA_BYTES))
                elif place.parent.resolve() not in self._on_nodes:
                    # Beside a package lie its libraries and the record of its version.
                    beside = [*place.parent.glob(f"{name}.libs"), *place.parent.glob(f"{name}-*.dist-info")]
                    pending += self._copy(file for it in [place, *beside] for file in _files(it, None))
            # NumPy has no settings, and nearly every job would wait for its import.
            if name not in self.own and name not in {*sys.stdlib_module_names, "numpy", "cloudpickle"}:
                self.installed.add(name)
        return len(self.own) + len(self.installed) > known

    def _copy(self, files: Iterable[tuple[Path, Path]]) -> Iterator[str]:
        """Yields what the files import."""
        for source, relative in files:
            copy = self.folder / relative
            if not copy.exists():
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, copy)
                os.utime(copy, (_FIXED_DATE_S, _FIXED_DATE_S))
                yield from _imports(copy)


def _places(name: str) -> list[Path]:
    """The file of a top-level module, or the folders of a package."""
    try:
        spec = importlib.util.find_spec(name)
    except (ImportError, ValueError):
        return []
    if spec is None or spec.origin in ("built-in", "frozen"):
        return []
    places = spec.submodule_search_locations or ([spec.origin] if spec.origin else [])
    return [Path(place).absolute() for place in places if os.path.exists(place)]


def _is_installed(place: Path) -> bool:
    return (
        place.parent.name in ("site-packages", "dist-packages")
        # As after `pip install --target`.
        or any(_records(info, place.name) for info in place.parent.glob("*.dist-info/RECORD"))
    )


def _records(record: Path, name: str) -> bool:
    return any(line.startswith((f"{name}/", f"{name},")) for line in record.read_text().splitlines())


def _files(place: Path, largest_data_bytes: int | None) -> Iterator[tuple[Path, Path]]:
    """Each file of a module or a package, and its path in the folder that is sent."""
    if place.is_file():
        yield place, Path(place.name)
    # A folder that merely has the name of an import may hold anything.
    has_data = (place / "__init__.py").exists()
    for parent, folders, names in os.walk(place, followlinks=True):
        folders[:] = [it for it in folders if it != "__pycache__" and not it.startswith(".")]
        for file in (Path(parent, name) for name in names if not name.startswith(".")):
            is_code = file.suffix == ".py" or ".so" in file.suffixes
            if not file.is_file():
                continue
            if is_code or largest_data_bytes is None or has_data and file.stat().st_size <= largest_data_bytes:
                yield file, file.relative_to(place.parent)


def _imports(file: Path) -> Iterator[str]:
    """Every absolute import in a source file, even within a function."""
    try:
        nodes = ast.walk(ast.parse(file.read_bytes() if file.suffix == ".py" else ""))
    except (SyntaxError, ValueError):
        # A file that cannot be parsed cannot import anything either.
        return
    for node in nodes:
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.level == 0 and node.module:
            yield node.module
