"""Refuses a function that looks among its modules for a file that was not sent with them."""

import fnmatch
import functools
import inspect
import os
import sys
import tempfile
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from types import FrameType
from typing import Any

from . import _absent
from ._read_only import replace_in_os

# These parts of the standard library look only for code, all of which is sent.
_SEEKERS_OF_CODE = "importlib._", "_frozen_importlib", "importlib.metadata", "inspect", "linecache", "pkgutil"
_LISTINGS = "os.listdir", "os.scandir"


def guard(copies: Path, unsent: Collection[str], nonexistent: Collection[str], own: Collection[str]) -> None:
    """In a kernel. `unsent` lists what the packages lack. Hidden files and those beside a module are not listed.

    That would make a retry another job, as soon as the program had written anything in its folder.
    """
    roots = {f"{copies}/", f"{copies.resolve()}/"}
    access = os.access
    lacking_at_home = tuple(f"{path}/" for path in nonexistent)

    # A project's own files lie there, as seen from a package in `src/`.
    above = {
        f"{folder}/": "../" * steps
        for root in roots
        for steps, folder in enumerate(Path(root).parents[:2], 1)
        if str(folder) not in ("/", "/tmp", tempfile.gettempdir(), os.getcwd())
    }

    def lacking_above(full: str) -> str | None:
        for folder, steps in above.items():
            rest = full.removeprefix(folder)
            if full.startswith(folder) and not access(folder + rest.partition("/")[0], os.F_OK):
                return steps + rest[:-1]
        return None

    def check(path: Any, is_listing: bool) -> None:
        if not isinstance(path, (str, bytes, os.PathLike)):
            return
        full = f"{os.path.abspath(os.fsdecode(path))}/"
        name = next((full[len(root) : -1] for root in roots if full.startswith(root)), None)
        if name is None:
            name = lacking_above(full)
        if name is None or "__pycache__" in name:
            return
        callers = list(_callers())
        modules = [str(frame.f_globals.get("__name__")) for frame in callers]
        # To follow a path's links makes no use of what it leads to.
        if any(frame.f_code.co_name in ("realpath", "resolve") for frame in callers[:-1]):
            return
        if name in unsent:
            _refuse(f"the file {name} is not sent to the nodes")
        if any(module.startswith(_SEEKERS_OF_CODE) for module in modules):
            return
        # The modules' own folder is on `sys.path`, so a package may list it whatever it was given.
        if modules[-1].partition(".")[0] not in own and not (name and _is_handed_over(full[:-1], callers[-1], own)):
            return
        if is_listing and not name:
            _refuse("the files beside your modules are not sent to the nodes")
        is_unknown = not access(copies / name.partition("/")[0], os.F_OK) or "/." in f"/{name}"
        if is_unknown and not access(path, os.F_OK) and not f"{name}/".startswith(lacking_at_home):
            _refuse(f"{name}, which your code looks for beside its modules, is not sent to the nodes")
        for lacking in unsent if is_listing else ():
            folder, file = os.path.split(lacking)
            if folder == name and fnmatch.fnmatch(file, _pattern_of(callers)):
                _refuse(f"the file {lacking} is not sent to the nodes")

    def watched(call: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(call)
        def checked(path: Any, *rest: Any, **options: Any) -> Any:
            check(path, False)
            return call(path, *rest, **options)

        for calls in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids:
            if call in calls:
                calls.add(checked)
        return checked

    def audit(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" or event in _LISTINGS:
            check(arguments[0], event != "open")
        elif event == "sqlite3.connect":
            check(os.fsdecode(arguments[0]).removeprefix("file:").partition("?")[0], False)

    def fspath(path: Any) -> Any:
        """A package such as h5py encodes a path to give it to compiled code, whose calls are not seen."""
        caller = sys._getframe(1)
        if caller.f_code is os.fsencode.__code__ and caller.f_back:
            package = str(caller.f_back.f_globals.get("__name__")).partition(".")[0]
            if package not in sys.stdlib_module_names and package not in (*own, "gridspan"):
                check(path, False)
        return plain_fspath(path)

    sys.addaudithook(audit)
    for call in "stat", "lstat", "access":
        replace_in_os(call, watched(getattr(os, call)))
    # `fsencode` looks this up in its module. Packages may hold `fsencode` itself already.
    plain_fspath = os.fspath
    replace_in_os("fspath", fspath)
    # Python 3.10's own has taken the function already.
    setattr(Path, "stat", lambda path, **options: os.stat(path, **options))


def _refuse(what: str) -> None:
    _absent.refuse(f"{what}: pass it in `broadcast=`, and find it in `chunk.files`")


def _callers() -> Iterator[FrameType]:
    """As far as the first that is outside the standard library."""
    frame: FrameType | None = sys._getframe()
    while frame:
        yield frame
        module = str(frame.f_globals.get("__name__"))
        if module != __name__ and module.partition(".")[0] not in sys.stdlib_module_names:
            return
        frame = frame.f_back


def _is_handed_over(path: str, frame: FrameType, own: Collection[str]) -> bool:
    """Whether the user's code gave this path to the package that is running. Packages also look for files of their own."""
    while frame.f_back and str(frame.f_back.f_globals.get("__name__")).partition(".")[0] not in own:
        frame = frame.f_back
    arguments = inspect.getargvalues(frame)
    names = [*arguments.args, arguments.varargs, arguments.keywords] if frame.f_back else []
    held = [value for name, value in arguments.locals.items() if name in names]
    for kinds in (tuple,), (dict,), (list, tuple):
        groups = [value.values() if type(value) is dict else value for value in held if type(value) in kinds]
        held += [part for group in groups for part in group]
    given = [os.fspath(value) for value in held if type(value) is str or issubclass(type(value), Path)]
    # The package may have been given the folder earlier, as a loader of templates is.
    return any(os.path.abspath(text) == path or "." in text and path.endswith(f"/{text}") for text in given)


def _pattern_of(callers: list[FrameType]) -> str:
    """The names that the user's code is after, if it has called a `glob`."""
    called = callers[-2]
    if called.f_code.co_name not in ("glob", "rglob", "iglob", "_iglob"):
        return "*"
    return os.path.basename(os.fsdecode(called.f_locals.get("pattern") or called.f_locals.get("pathname") or "*"))
