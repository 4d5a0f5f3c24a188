"""Finds the modules that a job's function needs, and copies those that the nodes lack."""

import ast
import functools
import importlib.util
import os
import re
import shutil
import site
import sys
import sysconfig
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from importlib.machinery import PathFinder
from pathlib import Path
from types import CodeType, FunctionType, ModuleType

from ._environ import may_read_any, names_in
from ._errors import InvalidJob

# The date of a source file is part of its archive, and touching it must not make another job.
FIXED_DATE_S = 1_000_000_000
# A package's tables and templates go with its code. A larger file is data, to be broadcast.
_LARGEST_DATA_BYTES = 1 << 20
# NumPy has no settings, and nearly every job would wait for its import.
_WITHOUT_SETTINGS = frozenset({*sys.stdlib_module_names, "numpy", "cloudpickle"})
# The names by which code reads the program's arguments.
ARGUMENT_READERS = re.compile(r"argv|parse_(known_)?(intermixed_)?args")
# The functions that find a module by its name.
IMPORTERS = frozenset({"import_module", "find_spec", "__import__"})
_ASKS_FOR_FILES = {"exists", "is_file", "isfile", "is_dir", "isdir", "glob", "rglob"}
_ASKS_FOR_FILES |= {"FileNotFoundError", "OSError", "IOError", "EnvironmentError", "Exception", "BaseException"}


class Copies:
    """The packages that are sent as files: the user's own, and any that lie outside the environment."""

    def __init__(self, folder: Path, named: Iterable[str], env: Mapping[str, str]) -> None:
        self.folder = folder
        self.own: set[str] = set()
        self.installed: set[str] = set()
        self.roots: set[str] = set()
        self.unsent: set[str] = set()
        """The files that are left out of the user's own packages, but for hidden ones."""
        self._asked_for: set[Path] = set()
        """The paths among the modules that the names in the user's own files may lead to."""
        self.reads_any_variable = False
        self.code: list[CodeType] = []
        """That of the user's own files."""
        self.names: set[str] = set()
        """The attributes, imports and special names that the user's own files mention."""
        self.strings: set[str] = set()
        """Those that they hold, such as the names of variables."""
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
        while pending or self.installed and (pending := self._in_place_of_the_nodes_own()):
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
                    pending += self._copy(_files(place, self.unsent))
                elif place.parent.resolve() not in self._on_nodes:
                    # Beside a package lie its libraries and the record of its version.
                    beside = [*place.parent.glob(f"{name}.libs"), *place.parent.glob(f"{name}-*.dist-info")]
                    pending += self._copy(file for it in [place, *beside] for file in _files(it, None))
            if name not in self.own and name not in _WITHOUT_SETTINGS:
                self.installed.add(name)
        if self.installed and (others := _held_by_script() - self._seen):
            self.installed.update(others & _used_by(frozenset(self.installed), len(sys.modules)) - _WITHOUT_SETTINGS)
        return len(self.own) + len(self.installed) > known

    def write(self, name: str, contents: bytes) -> None:
        """Adds a file of Gridspan's own."""
        self.folder.mkdir(exist_ok=True)
        (self.folder / name).write_bytes(contents)
        os.utime(self.folder / name, (FIXED_DATE_S, FIXED_DATE_S))

    def lacking_files(self, names: Iterable[str]) -> tuple[list[str] | None, list[str]]:
        """Those that are not sent, and those that the user lacks too, if this code or code with these names can look for any."""
        if self.unsent or {"__file__", "__path__", "__spec__"} & {*self.names, *names}:
            return sorted(self.unsent), self._nonexistent()
        return None, []

    def _nonexistent(self) -> list[str]:
        """The optional files that the user lacks. They are part of the job, so only code that can ask gets them."""
        return sorted(str(path) for path in self._asked_for if self.names & _ASKS_FOR_FILES and not self._exists(path))

    def _exists(self, path: Path) -> bool:
        return any(os.path.lexists(root / path) for root in self.roots)

    def _in_place_of_the_nodes_own(self) -> list[str]:
        """The loaded modules that hide one of the environment's. An installed package may import any of them."""
        here = [entry for entry in sys.path if Path(entry).resolve() not in self._on_nodes]
        folders = tuple(f"{os.path.abspath(entry)}/" for entry in here)
        there = [str(folder) for folder in self._on_nodes - self._library]
        return [
            name
            for name, module in list(sys.modules.items())
            if "." not in name and name not in self._seen and type(module) is ModuleType
            if str(vars(module).get("__file__")).startswith(tuple(f"{folder}{name}" for folder in folders))
            if getattr(PathFinder.find_spec(name, there), "origin", None)
        ]

    def _copy(self, files: Iterable[tuple[Path, Path]]) -> Iterator[str]:
        """Yields what the files import."""
        for source, relative in files:
            copy = self.folder / relative
            if not copy.exists():
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, copy)
                os.utime(copy, (FIXED_DATE_S, FIXED_DATE_S))
                nodes = list(_syntax(copy))
                if relative.parts[0].removesuffix(".py") in self.own:
                    self.names.update(map(_name_in, nodes))
                    names = {name for name in _names_in_paths(nodes) if name and not name.startswith("/")}
                    paths = [folder / name for folder in (*relative.parents, Path(".."), Path("../..")) for name in names]
                    within = [path / name for path in filter(self._exists, paths) if not path.suffix for name in names]
                    self._asked_for.update(paths, within)
                    with suppress(SyntaxError, ValueError):
                        if nodes:
                            self.code.append(_compiled(copy.read_bytes()))
                            self.reads_any_variable |= may_read_any(self.code[-1])
                    constants = (node.value for node in nodes if isinstance(node, ast.Constant))
                    self.strings.update(names_in(constants))
                yield from _imports(nodes)


def _packages_in(module: object) -> set[str]:
    """Those whose modules, classes or functions are among its globals."""
    held = list(vars(module).values()) if type(module) is ModuleType else []
    names = [vars(value).get("__name__") for value in held if type(value) is ModuleType]
    names += [value.__module__ for value in held if type(value) in (FunctionType, type)]
    return {name.partition(".")[0] for name in names if type(name) is str}


def _held_by_script() -> set[str]:
    """The packages to which the script can have given a setting."""
    return _packages_in(sys.modules["__main__"]) - _WITHOUT_SETTINGS


@functools.lru_cache(16)
def _used_by(packages: frozenset[str], _modules: int) -> set[str]:
    """These, and those that they use in turn. Is searched again once more modules have been imported."""
    used, new = set(packages), set(packages)
    while new:
        modules = [module for name, module in sys.modules.copy().items() if name.partition(".")[0] in new]
        new = set().union(*map(_packages_in, modules)) - used - _WITHOUT_SETTINGS - {"__main__", "gridspan"}
        used |= new
    return used


def is_importable(name: str) -> bool:
    return name in sys.stdlib_module_names or bool(_places(name))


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
    # A link from there to a folder of another name is the user's doing, unless a record has it.
    return (
        all(path.parent.name in ("site-packages", "dist-packages") for path in (place, place.resolve()))
        # As after `pip install --target`.
        or any(_records(info, place.name) for info in place.parent.glob("*.dist-info/RECORD"))
    )


def _records(record: Path, name: str) -> bool:
    return any(line.startswith((f"{name}/", f"{name},")) for line in record.read_text().splitlines())


def _files(place: Path, unsent: set[str] | None) -> Iterator[tuple[Path, Path]]:
    """Each file of a module or a package, and its path in the folder that is sent. Data goes to `unsent`, if given."""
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
            if is_code or unsent is None or has_data and file.stat().st_size <= _LARGEST_DATA_BYTES:
                yield file, file.relative_to(place.parent)
            else:
                unsent.add(str(file.relative_to(place.parent)))


def _syntax(file: Path) -> Iterator[ast.AST]:
    """A file that cannot be parsed cannot do anything either."""
    with suppress(SyntaxError, ValueError):
        yield from ast.walk(ast.parse(file.read_bytes() if file.suffix == ".py" else ""))


@functools.lru_cache(1024)
def _compiled(source: bytes) -> CodeType:
    return compile(source, "", "exec", dont_inherit=True)


def _names_in_paths(nodes: Iterable[ast.AST]) -> Iterator[str]:
    """As in `HERE / "name"` and `os.path.join(HERE, "name")`."""
    for node in nodes:
        parts: list[ast.expr] = []
        if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Div):
            parts = [node.right]
        elif isinstance(node, ast.Call) and _name_in(node.func) in ("join", "joinpath", "with_name"):
            parts = node.args
        for part in parts:
            if isinstance(part, ast.Constant) and isinstance(part.value, str):
                yield part.value


def _name_in(node: ast.AST) -> str:
    if isinstance(node, ast.Name) and (node.id.startswith("__") or node.id in _ASKS_FOR_FILES):
        return node.id
    if isinstance(node, ast.ExceptHandler) and node.type is None:
        return "BaseException"
    if isinstance(node, ast.ImportFrom):
        return node.module or ""
    return node.attr if isinstance(node, ast.Attribute) else node.name if isinstance(node, ast.alias) else ""


def _imports(nodes: Iterable[ast.AST]) -> Iterator[str]:
    """Every absolute import, even within a function."""
    for node in nodes:
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.level == 0 and node.module:
            yield node.module
        match node:
            case ast.Call(func=ast.Name(id=call) | ast.Attribute(attr=call), args=[ast.Constant(value=str(name)), *_]):
                yield from [name] if call in IMPORTERS else []
