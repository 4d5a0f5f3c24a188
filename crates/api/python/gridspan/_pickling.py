"""Pickles a job's function with the state of the user's own modules, or names what cannot be sent."""

import copyreg
import dataclasses
import dis
import enum
import importlib
import inspect
import io
import itertools
import math
import os
import pickle
import re
import sys
import tempfile
import threading
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path, PurePath
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy

from . import (
    _absent,
    _caches,
    _changes,
    _compiled,
    _environ,
    _fresh,
    _graph,
    _installed,
    _numba,
    _read_only,
    _reducers,
    _restore,
    _sets,
    _settings,
    _sources,
    _subclasses,
    _views,
    _words,
)
from ._errors import InvalidJob, argument
from ._kernel import CHANGES, MODULES, TASK, Task

_TAG = re.compile("[0-9a-f]{32}")
# Among the modules, so that a warm kernel never has what another initializer has done.
_INITIALIZER = "gridspan-initializer"
# A NaN equals nothing, so `in` and `count` find it only as the same object.
_NANS = {id(numpy.nan): "numpy", id(math.nan): "math"}


class _Call:
    """Is unpickled as the result of a call."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self.reduced: tuple[Any, ...] = function, arguments

    def __reduce__(self) -> Any:
        return self.reduced


def _set_in_order(members: Any) -> _Call:
    """In the order of this process's own hashes, a retry would be another job."""
    if all(map(_graph.has_steady_hash, members)) and (recipe := _sets.recipe(members)):
        return _Call(*recipe)
    ordered = tuple(_graph.in_order(members))
    if type(members) is frozenset:
        return _Call(frozenset, ordered)
    # It is made first and filled afterwards, since its members may refer to it.
    call = _Call(set)
    call.reduced += (ordered, None, None, set.update)
    return call


def _in_place_of(value: Any, why: str) -> _Call:
    # With an address in it, a retry would be another job.
    return _Call(_absent.kind_for(value, is_only_itself=_is_only_itself(value)), _graph.without_addresses(why))


def _is_only_itself(value: Any) -> bool:
    return getattr(type(value), "__eq__") is object.__eq__


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Notes the modules that the pickle refers to or imports."""

    def __init__(self, reader: _graph.Reader, changes: _changes.Changes) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self.reader, self.changes = reader, changes
        self.modules: set[str] = set()
        self.names: set[str] = set()
        self.variables = frozenset(os.environ)
        self.strings: set[str] = set()
        """Those in the pickle that are names of variables."""
        self.calls: dict[int, tuple[Any, _Call]] = {}
        self.arrays: dict[int, Any] = {}
        """Those that were pickled with their cells, by their ids."""
        self.code: list[Any] = []
        """The classes, functions and other callable objects in the pickle, and its code objects."""
        self.generators = _installed.generators()

    def sequel(self) -> "_Pickler":
        """For a second pickle, which refers to this one's objects in place of copying them."""
        sequel, memo = _Pickler(self.reader, self.changes), self.memo.copy()
        sequel.modules, sequel.names, sequel.globals_ref = self.modules, self.names, self.globals_ref
        sequel.arrays, sequel.strings = self.arrays, self.strings
        sequel.code = self.code
        stood_for = {id(call): value for value, call in self.calls.values()}
        for number, pickled in memo.values():
            value = stood_for.get(id(pickled), pickled)
            sequel.calls[id(value)] = value, _Call(_restore.sent, number)
        return sequel

    def persistent_id(self, value: Any) -> _Call | None:
        """Unlike `reducer_override`, this is also asked about sets, lists and dictionaries."""
        if type(value) is str and value in self.variables:
            self.strings.add(value)
        if type(value) is float and id(value) in _NANS:
            return _Call(_restore.attribute, _NANS[id(value)], "nan")
        if type(value) in (str, bytes, int, float) and id(value) not in self.changes.named_atoms:
            return None
        if id(value) not in self.calls:
            if id(value) in self.changes.named_atoms:
                call = _Call(_restore.named_atom, pickle.dumps(self.changes.named_atoms[id(value)]))
            elif id(value) in self.changes.absent:
                call = _in_place_of(*self.changes.absent[id(value)])
            elif type(value) is tuple:
                return None
            elif id(value) in self.changes.ways:
                call = _Call(_restore.at, self.changes.ways[id(value)][1])
            elif type(value) in (set, frozenset):
                call = _set_in_order(value)
            elif type(value) is dict and (name := _graph.name_in_process(value)) and self.reader.is_own(name[0]):
                call = _Call(_restore.attribute, *name)
            elif by_place := self._by_place(value):
                call = by_place
            else:
                return None
            self.calls[id(value)] = value, call
        return self.calls[id(value)][1]

    def _by_place(self, value: Any) -> _Call | None:
        """For what belongs to an installed package."""
        if id(value) in self.generators:
            return _Call(_installed.generator, self.generators[id(value)], _installed.seeded_state(value))
        if (decimal := sys.modules.get("decimal")) and type(value) is decimal.Context and value is decimal.getcontext():
            return _Call(_installed.decimal_context, value.copy())
        may_be_table = type(value) is list or hasattr(type(value), "keys")
        if may_be_table and (place := _installed.place_of_table(value)) and not self.reader.is_own(place[0]):
            copy = _Call(None)
            copy.reduced = value.__reduce_ex__(self.proto)
            if copy.reduced[0] is getattr(copyreg, "__newobj__"):
                copy.reduced = _restore.blank, *copy.reduced[1:]
            return _Call(_installed.table, place, copy)
        return None

    def is_users(self, kind: type) -> bool:
        """Also if its module is not sent, as for a class that a function there has made."""
        module = str(kind.__module__)
        if module == "__main__" or self.reader.is_own(module):
            return True
        return module.partition(".")[0] not in sys.stdlib_module_names and _installed.is_elsewhere(module)

    def _exactly(self, value: Any) -> Any:
        """In place of a way to be pickled that approximates."""
        kind = type(value)
        if kind is numpy.ndarray:
            return _reducers.of_array_with_gaps(value)
        if kind is numpy.void:
            return _reducers.of_record(value)
        if _numba.is_function(value):
            return _numba.reduced(value)
        if kind is io.TextIOWrapper:
            return _reducers.of_text_file(value, self.dispatch_table[kind](value))
        if not (self.is_users(kind) or _reducers.has_cause(value)) or kind in self.dispatch_table:
            return _reducers.of_view(value)
        if issubclass(kind, enum.Enum) and id(kind) not in self.changes.ways:
            return _reducers.of_member(value)
        return _reducers.of_heir(value, self.proto)

    def reducer_override(self, value: Any) -> Any:
        if callable(value) or type(value) is CodeType:
            self.code.append(value)
        if isinstance(value, ModuleType):
            self.modules.add(value.__name__)
        elif isinstance(value, CodeType):
            self.names.update(value.co_names)
            self.strings.update(_environ.names_in(value.co_consts))
            self.modules.update(_imported_by(value))
        elif type(value) is _changes.WeakEntries:
            rows = [tuple(map(self._or_absent, row)) for row in value.rows]
            return list, ([row[0] if len(row) == 1 else row for row in rows],)
        elif _compiled.is_closed_file(value):
            return _restore.closed_file, (getattr(value, "name", None) if isinstance(value, io.IOBase) else None,)
        elif type(value) is numpy.ndarray and not value.dtype.hasobject:
            base = _graph.base_of(value)
            has_base = id(base) in self.changes.ways or id(base) in self.changes.shared_arrays
            if has_base and (offset := _graph.offset_in_base(value)) is not None:
                layout = value.shape, value.dtype, offset, value.strides
                return _restore.view, (base, *layout, value.flags.writeable)
        elif self.reader.is_view_with_attributes(value):
            # NumPy imports some of its modules late, and until then their classes would be sent as copies.
            if type(value).__module__.startswith("numpy."):
                importlib.import_module(type(value).__module__)
            arguments = type(value), _graph.plain_view(value)
            return _restore.view_as, arguments, getattr(value, "__dict__", {}), None, None, _restore.fill_view
        if issubclass(type(value), numpy.ndarray):
            self.arrays[id(value)] = value
        if self._would_lose_attributes(value):
            make, arguments, cells = value.__reduce__()
            return make, arguments, (cells, _graph.left_out_of_pickle(value)), None, None, _restore.fill_heir
        reduced = self._exactly(value) or self._by_value(value) or super().reducer_override(value)
        if reduced is NotImplemented:
            # What is pickled by its name is imported from its module. That includes callable objects
            # such as those of `functools.cache`.
            if callable(value) and isinstance(module := getattr(value, "__module__", None), str):
                self.modules.add(module)
            return reduced
        if type(value) is FunctionType and reduced[0] is not _restore.function:
            return _reducers.of_function(value, reduced)
        if not isinstance(value, type):
            return reduced
        if self.is_users(value):
            reduced = _reducers.of_class(value, reduced)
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
        return is_array and self.is_users(kind) and bool(_graph.left_out_of_pickle(value))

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
            return _caches.new, making, (attributes, self._entries(value)), None, None, _caches.restore
        return None

    def _entries(self, cache: Any) -> list[_caches.Entry]:
        """The cache's entries, with a refusal in place of each that cannot be sent."""
        entries, sent = _caches.entries(cache), []
        are_sound = _ResultTrial(self.reader, self.changes).objection(entries) is None
        name = f"{cache.__module__}.{getattr(cache, '__qualname__', '')}".removeprefix("__main__.")
        for entry in entries:
            if _caches.is_set_up(cache, entry):
                why = (
                    f"{name} is cached for what it does, and this program has called it, which cannot be sent: call "
                    "it in an `initializer=` and not before the job, or keep a flag in place of the cache"
                )
            elif not are_sound and (objection := _ResultTrial(self.reader, self.changes).objection(entry)):
                why = (
                    f"{name} has a cached result that cannot be sent ({_graph.without_addresses(objection)}): call "
                    f"`{name}.cache_clear()` before the job or in an `initializer=`, or pass an argument in its place"
                )
            else:
                sent.append(entry)
                continue
            sent += self._refusal_of_call(entry, why)
        return sent

    def _refusal_of_call(self, entry: _caches.Entry, why: str) -> list[_caches.Entry]:
        arguments, named, _ = entry
        given = [*arguments, *dict(named).values()]
        unsent = [value for value in given if _Trial(self.reader, self.changes).objection(value)]
        if any(map(_is_only_itself, unsent)):
            # No kernel has that object, so none can make this call.
            return []
        return [((), (), _caches.Unsent(why, True)) if unsent else (arguments, named, _caches.Unsent(why))]

    def _or_absent(self, member: Any) -> Any:
        """A weak collection lists objects that others own, and that the function may never use."""
        if _is_only_itself(member) and (why := _Trial(self.reader, self.changes).objection(member)):
            name = type(member).__qualname__
            return _in_place_of(member, f"this {name} could not be sent to the nodes ({why}): {_absent.ADVICE}")
        return member


class _Trial(_Pickler):
    """Finds out whether a value can be sent. The entries of caches within it have trials of their own."""

    def objection(self, value: Any) -> str | None:
        try:
            self.dump(value)
        except Exception as error:
            return str(error) or type(error).__name__
        return None

    def _entries(self, cache: Any) -> list[_caches.Entry]:
        return []


class _ShallowTrial(_Trial):
    """Lists the functions that would be sent as code, in place of trying what they refer to."""

    def __init__(self, reader: _graph.Reader, changes: _changes.Changes) -> None:
        super().__init__(reader, changes)
        self.functions: list[FunctionType] = []

    def reducer_override(self, value: Any) -> Any:
        reduced = super().reducer_override(value)
        if type(value) is not FunctionType or reduced is NotImplemented:
            return reduced
        self.functions.append(value)
        return tuple, ()


class _ResultTrial(_Trial):
    """Also objects to a cached result whose copy would not be the same thing on a node."""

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
            raise ValueError(f"a {type(value).__name__} belongs to its process")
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


def write(
    task: Task, named: Iterable[str], env: Mapping[str, str], folder: Path, may_be_retried: bool, is_local: bool
) -> list[str]:
    """Writes the task and the user's own modules to `folder`. Returns the names of the changed values that it sends.

    The edits go beside the modules, so that kernels are not kept warm for a job with other values.
    """
    if _fresh.FRESH in os.environ:
        raise InvalidJob("a job is submitted as its module is imported: put it under `if __name__ == ...`")
    copies, reader, changes = _sources.Copies(folder / MODULES, named, env), _graph.Reader(()), _changes.Changes()
    loaded: list[str] = []
    names: set[str] = set()
    unknown: dict[str, str] = {}
    installed: _settings.Values = {}
    numbers: _changes.NamedAtoms = {}
    endangered: list[str] = []
    # An edit may refer to further modules, which may have been changed too.
    while True:
        changes.named_atoms = {**numbers, **_atoms_of(filter(reader.is_own, loaded))}
        edits, pickler = _pickle(task, reader, changes)
        new_numbers = {} if numbers else _numbers_of(pickler)
        numbers.update(new_numbers)
        with argument("modules", "make its files readable"):
            has_grown = copies.add(pickler.modules)
        if lacking := _lacking(task, pickler, copies):
            task = dataclasses.replace(task, **lacking)
        elif not (has_grown or new_numbers) and (pickler.names <= names or not loaded):
            break
        names |= pickler.names
        reader = _graph.Reader(set(copies.own), sorted(copies.roots, key=len, reverse=True))
        loaded = [name for name, it in list(sys.modules.items()) if _has_state(name, it, reader, copies.installed)]
        if loaded:
            fresh = _fresh.imported(loaded, copies.own, copies.folder, env)
            changes = _changes.find(reader, fresh, names, may_be_retried)
            unknown, installed = fresh.failures, fresh.settings
            endangered = list(filter(os.path.lexists, fresh.endangered)) if is_local else []
    _read_only.require_landlock(endangered)
    if pair := _views.parted(pickler.arrays.values(), (value for value, _ in changes.ways.values())):
        one, other = (f"a {type(array).__name__} of the shape {array.shape}" for array in pair)
        raise InvalidJob(
            f"{one} shares cells with {other}, which cannot be sent unless a plain array owns them: "
            "pass a copy as an argument, or make the view in an `initializer=`"
        )
    for way in dict.fromkeys(changes.unsteady) if may_be_retried else ():
        warnings.warn(
            f"{_graph.name_of(way)} differs at every import and is sent, so this program cannot attach to its job "
            "if it is run again: use `zeros` in place of `empty`, a seed, or an `initializer=`",
            stacklevel=4,
        )
    for value in *pickler.code, *(value for value, _ in changes.ways.values()):
        if name := _numba.changed_since_compiled(value):
            raise InvalidJob(
                f"`{name}` has changed since Numba compiled {value.__name__}, which goes on using the old value here "
                f"and would not on the nodes: call `{value.__name__}.recompile()`, pass it as an argument, or "
                'submit the function by its name, as "module:function"'
            )
    reads_any = copies.reads_any_variable or any(map(_environ.may_read_any, pickler.code))
    picks = _environ.picks_in([*copies.code, *pickler.code]) if reads_any else set()
    variables = _environ.unsent(copies.strings | pickler.strings, env, reads_any, picks)
    (folder / TASK).write_bytes(pickle.dumps(variables) + pickler.file.getvalue())
    if task.initializer is not None:
        alone = _Pickler(reader, changes)
        alone.dump(task.initializer)
        copies.write(_INITIALIZER, _compiled.digest(alone.file.getvalue()))
    edited = {edit.way[0] for edit in changes.edits}
    imported = [name for name in loaded if reader.is_own(name) or name in edited]
    settings = _settings.changed(installed, _words.of_the_user()) if installed else {}
    if imported or copies.own or settings:
        files = *copies.lacking_files(pickler.names), bool(endangered)
        modules = _restore.Modules(imported, sorted(copies.own), unknown, edits, changes.expected, settings, *files)
        copies.write(CHANGES, pickle.dumps(modules))
    changed = [(*edit.way, key)[:2] for edit in changes.edits for key in edit.new or [None]]
    changed += [(_settings.name_of(place),) for place in settings]
    changed += [("os.environ", name) for name in variables.changed]
    return [*dict.fromkeys(map(_graph.name_of, changed)), *(["sys.argv"] if task.argv else [])]


def _imported_by(code: CodeType) -> Iterator[str]:
    """By a statement, or by a call that writes the name out."""
    steps = [step for step in dis.get_instructions(code) if step.opname != "PUSH_NULL"]
    for before, step in itertools.pairwise(steps):
        is_given = before.opcode in dis.hasname and before.argval in _sources.IMPORTERS and step.opname == "LOAD_CONST"
        if step.opname == "IMPORT_NAME" or is_given and type(step.argval) is str:
            yield step.argval


def _atoms_of(modules: Iterable[str]) -> _changes.NamedAtoms:
    named = ((module, name, value) for module in modules for name, value in vars(sys.modules[module]).copy().items())
    return {id(atom[2]): atom for atom in named if atom[1][:2] != "__" and (type(atom[2]) is str or _has_identity(atom[2]))}


def _numbers_of(pickler: _Pickler) -> _changes.NamedAtoms:
    """Those that the pickled functions have as defaults, or use among the script's globals."""
    functions = [code for code in pickler.code if type(code) is FunctionType]
    values = [value for each in functions for value in (*(each.__defaults__ or ()), *(each.__kwdefaults__ or {}).values())]
    values += map(vars(sys.modules["__main__"]).get, pickler.names)
    return {id(value): ("", "", value) for value in values if _has_identity(value)}


def _has_identity(value: Any) -> bool:
    """Whether it is a number of which Python may have several."""
    return type(value) is float or type(value) is int and not -5 <= value <= 256


def _lacking(task: Task, pickler: _Pickler, copies: _sources.Copies) -> dict[str, Any]:
    """The task's fields for what its code can find without referring to it, where they are not filled in yet."""
    names = copies.names | pickler.names
    wanted: dict[str, Any] = {}
    if any(map(_sources.ARGUMENT_READERS.fullmatch, names)):
        wanted["argv"] = tuple(sys.argv)
    if "__main__" in names or {"sys", "modules"} <= names:
        wanted["script_names"] = tuple(sorted(name for name in vars(sys.modules["__main__"]) if name[:2] != "__"))
    if "__subclasses__" in names:
        held = (value for value, _ in pickler.changes.ways.values())
        wanted["subclasses"] = _subclasses.of([*pickler.code, *held], pickler.is_users)
    return {field: value for field, value in wanted.items() if getattr(task, field) != value}


def _has_state(name: str, module: Any, reader: _graph.Reader, installed: set[str]) -> bool:
    if not (reader.is_own(name) or name.partition(".")[0] in installed) or not isinstance(module, ModuleType):
        return False
    return module.__name__ == name


def _pickle(task: Task, reader: _graph.Reader, changes: _changes.Changes) -> tuple[bytes, _Pickler]:
    """The pickle of the edits, and the pickler of the task."""
    with suppress(Exception):
        return _dump(task, reader, changes)
    for name, value, why, may_be_unused in list(_unsendable(task, reader, changes)):
        if value is task.function or value is task.initializer:
            raise InvalidJob(f"{name}: {why}; give a function that refers to no open file, lock or connection")
        refusal = f"{name} cannot be sent to the nodes ({why}): {_absent.ADVICE}"
        if task.initializer is None and not may_be_unused:
            raise InvalidJob(refusal)
        changes.leave_out(value, refusal)
    with argument("function", "give a function that refers to no open file, lock or connection"):
        return _dump(task, reader, changes)


def _unsendable(task: Task, reader: _graph.Reader, changes: _changes.Changes) -> Iterator[tuple[str, Any, str, bool]]:
    """The name, the value and the reason of each, and whether it is one that each thread makes as it needs it."""
    pending: list[tuple[str, Any, bool]] = [("initializer", task.initializer, False)]
    pending.append(("function", task.function, False))
    pending.append(("an argument", [task.args, dict(task.kwargs)], False))
    holders = {way: holder for holder, way in changes.ways.values()}
    for edit in changes.edits:
        is_local = issubclass(type(holders.get(edit.way)), threading.local)
        for key, value in edit.new.items():
            name = _graph.name_of((*edit.way, key) if edit.form in ("attributes", "items") else edit.way)
            pending.append((f"{name} has changed since its module was imported, and", value, is_local))
    seen: dict[int, Any] = {}
    while pending:
        name, value, is_local = pending.pop()
        if id(value) in seen or type(value) in (str, int, float):
            continue
        seen[id(value)] = value
        trial = _ShallowTrial(reader, changes)
        if (why := trial.objection(value)) is None:
            for function in trial.functions:
                held = _held_by(function, reader).items()
                pending += [(f"`{key}` of {function.__qualname__}", part, False) for key, part in held]
        elif type(value) in (tuple, list, dict):
            parts = [*value, *value.values()] if type(value) is dict else value
            pending += [(name, part, is_local) for part in parts]
        else:
            yield name, value, why, is_local


def _held_by(function: FunctionType, reader: _graph.Reader) -> dict[str, Any]:
    """What travels with a function's code, by name."""
    held = {"__defaults__": function.__defaults__, "__kwdefaults__": function.__kwdefaults__, **vars(function)}
    if not reader.is_own(function.__globals__.get("__name__")):
        names = sys.modules[cloudpickle.Pickler.__module__]._extract_code_globals(function.__code__)
        held.update({name: function.__globals__[name] for name in names if name in function.__globals__})
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):
            held[name] = cell.cell_contents
    return held


def _dump(task: Task, reader: _graph.Reader, changes: _changes.Changes) -> tuple[bytes, _Pickler]:
    first = _Pickler(reader, changes)
    # Numbers and arrays first, since an object may read them as it is unpickled.
    edits = sorted(
        changes.edits, key=lambda edit: edit.form != "cells" and not all(map(reader.atom, edit.new.values()))
    )
    first.dump([_Call(_restore.apply, edit) for edit in edits])
    second = first.sequel()
    second.dump(task)
    bases = _views.shared_bases(second.arrays.values())
    if bases and not changes.shared_arrays:
        # Only now is it known that a view would be parted from its array.
        return _dump(task, reader, dataclasses.replace(changes, shared_arrays={id(it): it for it in bases}))
    return first.file.getvalue(), second
