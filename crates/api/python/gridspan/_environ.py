"""Refuses a function that reads a variable of its program's which its kernel lacks, or starts a process without it.

Variables often hold secrets, so only `env=` sends one.
"""

import dis
import fnmatch
import functools
import hashlib
import importlib.machinery
import itertools
import os
import re
import sys
import threading
import warnings
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import CodeType, FrameType
from typing import Any, NamedTuple

from . import _absent


class Unsent(NamedTuple):
    """The program's variables, without their values."""

    changed: dict[str, bytes]
    """Those that it has set or removed, each with a short digest of its value."""
    set_by_user: list[str]
    """Those of them that the user's own code names. No installed package may miss these."""
    named: list[str]
    """Those that it was started with, and that the user's code names."""
    others: list[str]
    of_packages: list[str]
    """Those that it was started with, and that begin with a package's name, as `DEVITO_OPT` does."""


_READ = type(os.environ).__getitem__
_WRITE = type(os.environ).__setitem__
_LIST = type(os.environ).__iter__
# The events by which Python starts a program, and which of their arguments has its variables.
_STARTS = {"subprocess.Popen": 3, "os.exec": 2, "os.posix_spawn": 2, "os.system": None}
_CAPITALS = re.compile(r"\b[A-Z][A-Z0-9_]+\b")
# These parts of the standard library start programs only to learn about the machine.
_INQUIRERS = "ctypes", "platform", "uuid"
# These describe a terminal, a notebook, a test run or a share of a machine, and each kernel has its own.
_OF_THE_PROCESS = re.compile(
    r"TERM|LINES|COLUMNS|LC_CTYPE|CLICOLOR(_FORCE)?|FORCE_COLOR|(GIT_)?PAGER|MPLBACKEND|TMPDIR"
    r"|(JPY|PYDEVD|PYTEST|QT|KMP)_\w+|\w+_(NUM_THREADS|VISIBLE_DEVICES)"
)
# These come and go with the way in which a user has logged in.
_OF_A_LOGIN = re.compile(
    r"_|OLDPWD|SHLVL|DISPLAY|STY|WINDOW\w*|TMUX\w*|COLORTERM|(SSH|XDG|DBUS|TERM|LC|SUDO|SLURM|PBS|VSCODE)_\w+"
)
# Packages read these to find their way about a machine, or to know how much to log. A node has its own.
_OF_THE_MACHINE = re.compile(
    r"PATH|HOME|LD_LIBRARY_PATH|PYTHONPATH|TE?MP|XDG_(CACHE_HOME|RUNTIME_DIR)|\w*(CACHE|TMP)_?DIR"
    r"|MPLCONFIGDIR|\w+_(LOGGING|LOG_?LEVEL)"
)
# These say where a package lies, or keeps its files.
_OF_A_PLACE = re.compile(r"\w+_(HOME|PATH|ROOT|DIR|FOLDER|PREFIX)")
_STANDARD = sys.stdlib_module_names
_READERS = frozenset({"environ", "getenv"})
_PICKERS = frozenset({"startswith", "endswith", "match", "fullmatch", "search", "find", "fnmatch", "filter"})
_LONGEST_PICK = 64
_MOST_CONSTANTS_OF_A_TEST = 4
# The steps that follow one of those if it is given a constant name, with at most a constant default.
_BY_CONSTANT = re.compile(r"(LOAD_METHOD |LOAD_ATTR |PUSH_NULL )?(LOAD_CONST ){1,2}(\w+_SUBSCR|PRECALL|CALL)")

# In a kernel: what it has in place of each of the program's variables, and those of them that the program has set.
_wrong: dict[str, str | None] = {}
_set_by_program: list[str] = []
_own: set[str] = set()
_unsent: list[Unsent] = []
_has_started = threading.Event()


def names_in(constants: Iterable[object]) -> set[str]:
    """The variables that these may name: each string, and its words in capitals, as in a line of shell."""
    return {name for text in constants if isinstance(text, str) for name in (text, *_CAPITALS.findall(text))}


def may_read_any(code: object) -> bool:
    """Whether this is code that uses the environment otherwise than by a name that it writes out."""
    if type(code) is not CodeType:
        return False
    if _READERS.intersection(code.co_names):
        steps = list(dis.get_instructions(code))
        for place, step in enumerate(steps):
            if step.opcode in dis.hasname and step.argval in _READERS and step.opname != "STORE_NAME":
                around = " ".join(other.opname for other in steps[place + 1 : place + 6])
                is_imported = step.opname == "IMPORT_FROM" and steps[place + 1].argval == step.argval
                if not is_imported and not _BY_CONSTANT.match(around):
                    return True
    return any(map(may_read_any, code.co_consts))


def picks_in(code: Iterable[object]) -> set[str]:
    """The strings by which any of this code may pick names from a listing of the environment.

    They lie in a function that lists it, or in a short one that such a function names.
    """
    functions = [part for each in code if type(each) is CodeType for part in _with_inner(each, "")]
    listers = [each for each in functions if _READERS.intersection(each.co_names) and may_read_any(each)]
    named = {name for each in listers for part in _with_inner(each, "<") for name in (*part.co_names, *part.co_freevars)}
    tests = [each for each in functions if each.co_name in named and len(each.co_consts) <= _MOST_CONSTANTS_OF_A_TEST]
    return set().union(*map(_picks_of, [*listers, *tests]))


def _with_inner(code: CodeType, start: str) -> Iterator[CodeType]:
    """With the functions in it whose names have this start. Those of lambdas and comprehensions begin with `<`."""
    yield code
    for part in code.co_consts:
        if type(part) is CodeType and part.co_name.startswith(start):
            yield from _with_inner(part, start)


def _picks_of(function: CodeType) -> set[str]:
    own = list(_with_inner(function, "<"))
    if not any(step.opname == "CONTAINS_OP" or _is_picker(step) for part in own for step in dis.get_instructions(part)):
        return set()
    held = [constant for part in own for constant in part.co_consts]
    keywords = [names for part in own for names in _keywords_in(part)]
    held += [member for group in held if type(group) in (tuple, frozenset) and group not in keywords for member in group]
    return {text for text in held if type(text) is str and 2 < len(text) < _LONGEST_PICK}


def _keywords_in(code: CodeType) -> Iterator[object]:
    """The names of each call's keyword arguments, which are among its constants."""
    for step, after in itertools.pairwise(dis.get_instructions(code)):
        if step.opname == "KW_NAMES" or step.opname == "LOAD_CONST" and after.opname in ("CALL_FUNCTION_KW", "CALL_KW"):
            yield code.co_consts[step.arg or 0]


def _is_picker(step: dis.Instruction) -> bool:
    return step.opcode in dis.hasname and step.argval in _PICKERS


def _is_picked(name: str, pick: str) -> bool:
    """By a part of it, a pattern of the shell's or a regular expression, in either case."""
    with suppress(re.error), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        found = re.search(pick, name, re.IGNORECASE)
        if found and len(found[0]) > 2 and re.search("[A-Za-z]{3}", pick):
            return True
    return any(map(str.isalpha, pick)) and fnmatch.fnmatchcase(name.upper(), pick.upper())


def unsent(strings: Collection[str], sent: Collection[str], reads_any: bool, picks: Collection[str]) -> Unsent:
    """`strings` are those of the user's code. Other inherited names go only to code that `reads_any`.

    They are part of the job, so a retry from a shell with other names would be another one.
    """
    first: dict[str, str] = {}
    with suppress(OSError):
        entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
        first.update(entry.partition("=")[::2] for entry in entries if "=" in entry)
    changed = {name for name, _ in first.items() ^ dict(os.environ).items()}
    names = [
        name
        for name in sorted({*first, *os.environ})
        if name in strings or not _OF_THE_PROCESS.fullmatch(name)
        if name not in sent and not name.startswith("GRIDSPAN_")
    ]
    inherited = [name for name in names if name not in changed]
    parts = [text for text in strings if reads_any and text.isupper() and (len(text) > 2 or "_" in text)]
    prefixes, suffixes = tuple(parts), tuple(text for text in parts if text.startswith("_"))
    named = [name for name in inherited if name in strings or name.startswith(prefixes) or name.endswith(suffixes)]
    unnamed = [name for name in inherited if name not in named and not _OF_A_LOGIN.fullmatch(name)]
    named += [name for name in unnamed if any(_is_picked(name, pick) for pick in picks)]
    settings = [name for name in names if name in changed and not _OF_THE_PROCESS.fullmatch(name)]
    # Packages set variables too as they are imported, and do so again on a node.
    written = {*strings, *names_in([_script()])} if settings else set()
    return Unsent(
        changed={name: _digest(os.environ.get(name)) for name in names if name in changed},
        set_by_user=[name for name in settings if name in written and not _OF_THE_MACHINE.fullmatch(name)],
        named=named,
        others=[name for name in inherited if reads_any and name not in named and not _OF_A_LOGIN.fullmatch(name)],
        of_packages=_of_packages(inherited),
    )


def _package_of(variable: str) -> str:
    return variable.partition("_")[0].lower()


def _of_packages(variables: list[str]) -> list[str]:
    candidates = list(filter(_may_be_a_package_s, variables))
    packages = set(filter(_is_package, set(map(_package_of, candidates))))
    return [variable for variable in candidates if _package_of(variable) in packages]


@functools.cache
def _may_be_a_package_s(variable: str) -> bool:
    package = _package_of(variable)
    if any(kind.fullmatch(variable) for kind in (_OF_THE_PROCESS, _OF_A_LOGIN, _OF_THE_MACHINE, _OF_A_PLACE)):
        return False
    return "_" in variable and package.isidentifier() and package not in _STANDARD


def _is_package(package: str) -> bool:
    # A folder that merely has this name is no package. The function may import one that the program has not.
    # Other finders are not asked, since setuptools' takes a look for `pip` as a reason to switch itself off.
    return package in sys.modules or getattr(importlib.machinery.PathFinder.find_spec(package), "origin", None) is not None


def _script() -> str:
    with suppress(OSError, TypeError):
        return Path(getattr(sys.modules["__main__"], "__file__", "")).read_text(errors="replace")
    return ""


def guard(variables: Unsent, own: Collection[str]) -> None:
    """In a kernel. A variable such as `HOME`, which the node has and the program has left alone, is the node's."""
    _wrong.clear()
    _own.update(own)
    names = *variables.changed, *variables.named, *variables.others, *variables.of_packages
    held = {name: os.environ.get(name) for name in names}
    for name, value in held.items():
        if variables.changed[name] != _digest(value) if name in variables.changed else value is None:
            _wrong[name] = value
    _set_by_program[:] = [name for name in variables.changed if name in _wrong and not _OF_THE_PROCESS.fullmatch(name)]
    _unsent[:] = [variables]
    if _wrong:
        _watch()


@functools.cache
def _watch() -> None:
    setattr(type(os.environ), "__getitem__", _read)
    setattr(type(os.environ), "__iter__", _list)
    setattr(type(os.environ), "__setitem__", _write)
    sys.addaudithook(_check_start)
    popen = importlib.import_module("subprocess").Popen
    start = popen.__init__

    @functools.wraps(start)
    def start_without_stand_ins(*arguments: Any, **options: Any) -> None:
        if isinstance(given := options.get("env"), dict):
            options["env"] = {name: value for name, value in given.items() if type(value) is not _absent.AbsentValue}
        start(*arguments, **options)

    popen.__init__ = start_without_stand_ins


class _Listed(str):
    """The name of an inherited variable, from a listing. To copy it is no use of its value."""


def _read(environ: Any, name: str) -> Any:
    if name in _wrong:
        if type(name) is _Listed and os.fsencode(name) not in environ._data:
            return _absent.AbsentValue(_refusal([name]))
        unsent = _unsent[0]
        if name in unsent.of_packages and _package_of(name) not in _own:
            _check([name], environ._data, lambda: _asker() == _package_of(name))
        if name in unsent.set_by_user:
            _check([name], environ._data, _is_asked_by_user_or_package)
        elif name in unsent.changed or name in unsent.named:
            _check([name], environ._data, _is_asked_by_user)
        elif name in unsent.others:
            _check([name], environ._data, _is_asked_directly)
    return _READ(environ, name)


def _write(environ: Any, name: str, value: Any) -> None:
    """A copy of the environment may be put back with its stand-ins."""
    if type(value) is not _absent.AbsentValue or type(name) is not _Listed:
        _WRITE(environ, name, value)
    elif os.fsencode(name) in environ._data:
        del environ[name]


def _list(environ: Any) -> Any:
    _check(_set_by_program, environ._data, _is_asked_by_user)
    names = list(_LIST(environ))
    if environ is os.environ and _is_asked_directly():
        names += [_Listed(name) for name in _wrong if name in _unsent[0].named and name not in names]
    elif environ is os.environ and (package := _asker()) not in _own:
        # Numba and Dask pick their settings from a listing.
        settings = [name for name in _unsent[0].of_packages if _package_of(name) == package]
        names += [_Listed(name) for name in settings if name in _wrong and name not in names]
    return iter(names)


def _check_start(event: str, arguments: tuple[Any, ...]) -> None:
    """Nothing tells which variables another program will read."""
    if event in _STARTS:
        place = _STARTS[event]
        given = getattr(os.environ, "_data") if place is None or arguments[place] is None else arguments[place]
        named = _wrong.keys() & names_in([str(arguments[:2])])
        _check(sorted({*_set_by_program, *named}), _encoded_all(given), _is_asked_by_user)


def _check(names: Collection[str], present: Mapping[bytes, bytes], counts: Callable[[], bool]) -> None:
    # The kernel may have set one since.
    lacking = [name for name in names if present.get(os.fsencode(name)) == _encoded(_wrong[name])]
    if lacking and counts():
        _absent.refuse(_refusal(lacking))


def _refusal(lacking: list[str]) -> str:
    given = ", ".join(f"{name!r}: ..." for name in lacking)
    return (
        f"the variable {lacking[0]} is not sent to the nodes: pass `env={{{given}}}` or an argument, "
        "or set it in an `initializer=`"
    )


def _callers() -> Iterator[str]:
    """Their packages, from the nearest."""
    frame: FrameType | None = sys._getframe()
    while frame:
        if (module := str(frame.f_globals.get("__name__"))) not in (__name__, "gridspan._read_only"):
            yield module.partition(".")[0]
        frame = frame.f_back


def _asker() -> str | None:
    """The nearest caller outside the standard library. There is none in a pool's thread."""
    return next((name for name in _callers() if name in _own or name in _INQUIRERS or name not in _STANDARD), None)


def _is_asked_by_user() -> bool:
    """Or it may have been. What the user's modules read as a kernel starts is made up for by their edits."""
    return _has_started.is_set() and _asker() in (None, *_own)


def _is_asked_by_user_or_package() -> bool:
    return _is_asked_by_user() or _asker() not in (None, *_own, *_INQUIRERS, "gridspan")


def _is_asked_directly() -> bool:
    asker = next((name for name in _callers() if name not in ("os", "collections", "_collections_abc")), None)
    return _has_started.is_set() and asker in _own


def start_job() -> None:
    """In a kernel, whose modules have got their values."""
    _has_started.set()


def _encoded(value: str | None) -> bytes | None:
    return None if value is None else os.fsencode(value)


def _encoded_all(variables: Mapping[Any, Any]) -> dict[bytes, bytes]:
    return {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}


def _digest(value: str | None) -> bytes:
    return b"unset" if value is None else hashlib.blake2b(os.fsencode(value), digest_size=4).digest()
