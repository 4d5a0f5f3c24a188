"""Learns what the nodes' modules will hold once they are imported, by importing the copies that are sent.

Two new interpreters do so, with as little of the user's variables and files as a node has. What differs
between those two, such as a process id, cannot be sent: see `_changes`. If the modules ask for a variable or a file
that was hidden, two more are shown everything, and what that changes is always sent. None of them can change the
user's files: modules that need to are imported once more, with an empty home of their own, as on a node.
"""

import errno
import functools
import hashlib
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from . import _read_only, _restore, _settings
from ._errors import InvalidJob
from ._graph import Atom, Reader, Vertex, Way

_KEPT_VARIABLES = ("PATH", "LD_LIBRARY_PATH", "HOME", "PYTHONHOME")
_ON_EVERY_NODE = ("/bin", "/dev", "/etc", "/lib", "/lib64", "/proc", "/sys", "/usr")
# Set in the new interpreters, where a module that submits a job as it is imported must not.
FRESH = "GRIDSPAN_FRESH_IMPORT"
# Stands for a part that depends on what a kernel can see. No value is the same as this.
_UNSURE = Atom("", ())


@dataclass(frozen=True)
class Import:
    vertices: list[Vertex]
    failures: dict[str, str]
    """Why some of the user's modules cannot be imported."""
    is_like_a_node: bool
    """Otherwise the modules needed the user's variables or files, and may hold other values on a node."""
    has_missed: bool
    """Whether they asked for a variable or a file that was hidden. Some kernels have it, as those of a local job do."""
    settings: _settings.Values
    """The plain values of installed packages. One that differs at every import is `None`."""
    endangered: list[str]
    """The files that compiled code has been kept from changing."""
    unsteady_arrays: Collection[Way] = ()


_known: dict[object, Import] = {}


def imported(modules: Sequence[str], own: set[str], copies: Path, env: Mapping[str, str]) -> Import:
    """Its result is kept for the process's later jobs."""
    files = sorted(it for it in copies.rglob("*") if it.is_file())
    contents = tuple((it.relative_to(copies), hashlib.blake2b(it.read_bytes()).digest()) for it in files)
    key = tuple(modules), frozenset(own), contents, str(env)
    if key not in _known:
        _known[key] = _import(modules, own, copies, env)
    return _known[key]


def _import(modules: Sequence[str], own: set[str], copies: Path, env: Mapping[str, str]) -> Import:
    endangered: list[str] = []

    def attempt(is_like_a_node: bool, has_own_home: bool = False) -> Import | None:
        made = _import_twice(modules, own, copies, env, is_like_a_node, has_own_home)
        endangered.extend(made.endangered if made else ())
        return made

    best = attempt(True)
    if best is None or best.failures or best.has_missed:
        other = attempt(False)
        if best is None or other and len(other.failures) < len(best.failures):
            best = other
        elif other and best.has_missed:
            _mark_unsure(best.vertices, other.vertices)
    if best is None or best.failures:
        other = attempt(False, has_own_home=True)
        if best is None or other and len(other.failures) < len(best.failures):
            best = other
    if best is None:
        raise InvalidJob(f"Python ends when it imports {', '.join(sorted(own) or modules)} afresh, as a node would")
    return replace(best, endangered=endangered)


def _import_twice(
    modules: Sequence[str],
    own: set[str],
    copies: Path,
    env: Mapping[str, str],
    is_like_a_node: bool,
    has_own_home: bool,
) -> Import | None:
    variables = {name: it for name, it in os.environ.items() if name in _KEPT_VARIABLES or not is_like_a_node}
    variables.update({"PYTHONHASHSEED": "0", **{name: str(value) for name, value in env.items()}})
    hidden = os.environ.keys() - variables.keys()
    variables.update(PYTHONPATH=os.pathsep.join(map(os.path.abspath, [str(copies), *sys.path])))
    with tempfile.TemporaryDirectory(prefix="gridspan-") as folder:
        outputs = [Path(folder, ".first"), Path(folder, ".second")]
        code = "import sys, gridspan._fresh as fresh; fresh._report(sys.argv.pop())"
        for output in outputs:
            output.write_bytes(pickle.dumps((modules, own, str(copies), is_like_a_node, hidden)))
        variables.update({"HOME": folder} if has_own_home else {})
        children = (
            subprocess.Popen(
                [sys.executable, "-B", "-c", code, output],
                cwd=folder,
                # Numba fails an import for which it can write no cache. One folder for both would seem its default.
                env={**variables, "TMPDIR": folder, "NUMBA_CACHE_DIR": f"{output}-numba", FRESH: "1"},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            for output in outputs
        )
        # Two that prepare the same home must take turns.
        codes = [child.wait() for child in (children if has_own_home else list(children))]
        if any(codes):
            return None
        first, second = (pickle.loads(output.read_bytes()) for output in outputs)
    if not (isinstance(first, Import) and isinstance(second, Import)):
        return None
    first.settings.update({place: None for place, value in second.settings.items() if first.settings.get(place) != value})
    return replace(first, unsteady_arrays=_mark_differences(first.vertices, second.vertices))


def _mark_differences(first: list[Vertex], second: list[Vertex]) -> set[Way]:
    """Blanks the atoms of the first import that the second does not share.

    Arrays are data, however they were made, and all kernels must have the program's. Returns those that differ.
    """
    twins = {vertex.way: vertex for vertex in second}
    arrays = set()
    for vertex in first:
        is_array = vertex.parts.keys() in ({"cells"}, {"numbers"}) and vertex.form != "items"
        twin = twins.get(vertex.way)
        if is_array:
            if twin and twin.parts != vertex.parts:
                arrays.add(vertex.way)
            continue
        for key, part in vertex.parts.items():
            other = twin.parts.get(key) if twin else None
            if isinstance(part, Atom) and other is not None and part != other:
                vertex.parts[key] = Atom(part.type, None)
    return arrays


def _mark_unsure(hidden: list[Vertex], shown: list[Vertex]) -> None:
    """Marks the parts of the first import that the user's variables and files would change."""
    modules = {it.way: it for it in shown if len(it.way) == 1}
    pending = [(it, modules[it.way]) for it in hidden if it.way in modules]
    seen: set[tuple[Way, Way]] = set()
    while pending:
        vertex, twin = pending.pop()
        if (vertex.way, twin.way) in seen:
            continue
        seen.add((vertex.way, twin.way))
        for key in {**vertex.parts, **twin.parts}:
            part, other = vertex.parts.get(key), twin.parts.get(key)
            if isinstance(part, int) and isinstance(other, int) and hidden[part].kind == shown[other].kind:
                pending.append((hidden[part], shown[other]))
            elif isinstance(part, int) or part != other and (part is None or part.value is not None):
                vertex.parts[key] = _UNSURE


def _report(output: str) -> None:
    """In a new interpreter: writes what the modules hold."""
    modules, own, copies, is_like_a_node, hidden = pickle.loads(Path(output).read_bytes())
    missed: list[str] = []
    _read_only.outside(os.getcwd(), copies)
    if is_like_a_node:
        _hide_files(copies, missed)
        _watch_variables(copies, hidden, missed)
    reader, failures = Reader(own, [copies, os.path.realpath(copies)]), _restore.import_all(modules)
    found = list(reader.walk([it for it in modules if it not in failures]))
    installed = reader.installed_ways() if own else {}
    vertices: dict[Way, Vertex] = {}
    for value, vertex in found:
        holder = vertices.get(vertex.way[:-1])
        is_inside = holder is not None and holder.is_installed and not reader.is_own(_module_of(value))
        vertex.installed_way = installed.get(id(value))
        vertex.is_installed = is_inside or id(value) in installed or _keeps_a_package_s_state(value, reader)
        vertices[vertex.way] = vertex
    reasons = {name: f"{type(it).__name__}: {it}" for name, it in failures.items() if reader.is_own(name)}
    # With a temporary path in it, a retry would be another job.
    reasons = {name: it.replace(copies, ".").replace(os.getcwd(), ".") for name, it in reasons.items()}
    settings = _settings.held({name.partition(".")[0] for name in modules} - own)
    report = Import(list(vertices.values()), reasons, is_like_a_node, bool(missed), settings, _read_only.endangered() if own else [])
    Path(output).write_bytes(pickle.dumps(report))


def _module_of(value: Any) -> str:
    """The module that defines it, or its class."""
    is_code = type(value) is FunctionType or issubclass(type(value), type)
    return str((value if is_code else type(value)).__module__)


def _keeps_a_package_s_state(value: Any, reader: Reader) -> bool:
    """As an installed or a compiled module does, and a package's wrapper of code, such as Numba's."""
    if issubclass(type(value), ModuleType):
        return not reader.is_own(value.__name__) or str(vars(value).get("__file__")).endswith(".so")
    package = _module_of(value).partition(".")[0]
    return callable(value) and not reader.is_own(package) and package not in sys.stdlib_module_names


def _watch_variables(copies: str, hidden: set[str], missed: list[str]) -> None:
    read = type(os.environ).__getitem__

    def watched(variables: Any, name: str) -> Any:
        if name in hidden and _read_only.is_asked_by_the_user(copies):
            missed.append(name)
        return read(variables, name)

    setattr(type(os.environ), "__getitem__", watched)


def _hide_files(copies: str, missed: list[str]) -> None:
    """From now on the user's modules find only those files that a node is sure to have."""
    shown = [copies, os.getcwd(), sys.prefix, sys.base_prefix, *_ON_EVERY_NODE]
    folders = tuple(f"{it}/" for folder in shown for it in (folder, os.path.realpath(folder)))

    def check(path: Any) -> None:
        if not isinstance(path, (str, bytes, os.PathLike)):
            return
        full = os.path.abspath(os.fsdecode(path)).rstrip("/") + "/"
        if full.startswith(folders) or any(it.startswith(full) for it in folders):
            return
        if _read_only.is_asked_by_the_user(copies):
            if os.access(path, os.F_OK):
                missed.append(full)
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)

    def checked(call: Callable[..., Any], path: Any, *rest: Any, **options: Any) -> Any:
        check(path)
        return call(path, *rest, **options)

    sys.addaudithook(lambda event, it: check(it[0]) if event in ("open", "os.listdir", "os.scandir") else None)
    setattr(os, "stat", functools.partial(checked, os.stat))
    # Python 3.10's own has taken the function already.
    setattr(Path, "stat", lambda path, **options: os.stat(path, **options))
