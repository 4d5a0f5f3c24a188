"""Pickles a job's function, and finds the user's own modules that it needs.

Those are sent as source files, and imported on the nodes. Installed packages are not sent.
"""

import ast
import dis
import importlib.util
import io
import os
import re
import shutil
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

import cloudpickle

from ._errors import InvalidJob

_TAG = re.compile("[0-9a-f]{32}")
# A package's tables and templates go with its code. A larger file is data, to be broadcast.
_LARGEST_DATA_BYTES = 1 << 20
# The date of a source file is part of its archive, and touching it must not make another job.
_FIXED_DATE_S = 1_000_000_000


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Notes the modules that the pickle refers to or imports."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.modules: set[str] = set()
        self.names: set[str] = set()

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, ModuleType):
            self.modules.add(value.__name__)
        elif isinstance(value, CodeType):
            self.names.update(value.co_names)
            steps = dis.get_instructions(value)
            self.modules.update(step.argval for step in steps if step.opname == "IMPORT_NAME")
        reduced = super().reducer_override(value)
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
        return (make, tuple(untagged), *rest)


def pickle(value: Any) -> tuple[bytes, set[str], set[str]]:
    """The value's bytes, the modules that it needs, and the names that its code uses."""
    file = io.BytesIO()
    pickler = _Pickler(file)
    pickler.dump(value)
    return file.getvalue(), pickler.modules, pickler.names


def copy_own_modules(needed: Iterable[str], named: Iterable[str], folder: Path) -> tuple[set[str], set[str]]:
    """Copies the `named` packages, the user's own among the `needed`, and the user's own that these
    import. Returns the names of those, and of the installed packages among the needed."""
    forced = {name.partition(".")[0] for name in named}
    seen, pending = {"", "__main__", "gridspan"}, [*needed, *forced]
    own: set[str] = set()
    while pending:
        name = pending.pop().partition(".")[0]
        if name in seen:
            continue
        seen.add(name)
        places = [it for it in _places(name) if name in forced or not _is_installed(it)]
        if name in forced and not places:
            raise InvalidJob(f"modules: there is no module `{name}` here; put its folder in sys.path")
        if places:
            own.add(name)
        for source, relative in (file for place in places for file in _files(place)):
            copy = folder / relative
            if not copy.exists():
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, copy)
                os.utime(copy, (_FIXED_DATE_S, _FIXED_DATE_S))
                pending.extend(_imports(copy))
    # NumPy has no settings of this kind, and nearly every job would wait for its import.
    return own, seen - own - sys.stdlib_module_names - {"", "__main__", "gridspan", "numpy", "cloudpickle"}


def write_dated(file: Path, contents: bytes) -> None:
    file.parent.mkdir(exist_ok=True)
    file.write_bytes(contents)
    os.utime(file, (_FIXED_DATE_S, _FIXED_DATE_S))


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
    library = Path(sysconfig.get_path("stdlib"))
    return (
        place.parent in (library, library / "lib-dynload")
        or place.parent.name in ("site-packages", "dist-packages")
        # As after `pip install --target`.
        or any(_records(info, place.name) for info in place.parent.glob("*.dist-info/RECORD"))
    )


def _records(record: Path, name: str) -> bool:
    return any(line.startswith((f"{name}/", f"{name},")) for line in record.read_text().splitlines())


def _files(place: Path) -> Iterator[tuple[Path, Path]]:
    """Each file of a module or a package, and its path in the folder that is sent."""
    if place.is_file():
        yield place, Path(place.name)
    # A folder that merely has the name of an import may hold anything.
    has_data = (place / "__init__.py").exists()
    for parent, folders, names in os.walk(place, followlinks=True):
        folders[:] = [it for it in folders if it != "__pycache__" and not it.startswith(".")]
        for file in (Path(parent, name) for name in names if not name.startswith(".")):
            is_code = file.suffix == ".py" or ".so" in file.suffixes
            if file.is_file() and (is_code or has_data and file.stat().st_size <= _LARGEST_DATA_BYTES):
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
