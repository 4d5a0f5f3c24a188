"""Keeps the imports that Gridspan repeats from changing the user's files.

Linux's Landlock binds compiled code and child processes too. So does a seccomp filter, which needs no Landlock and
tells what it has refused. An audit hook covers what those leave out, such as modes and dates, and all that Python
itself writes on a machine that has neither. Without Landlock it lets no module of the user's start a process.
"""

import builtins
import ctypes
import errno
import functools
import io
import os
import struct
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from types import FrameType
from typing import Any

from . import _native
from ._errors import InvalidJob

# The site of a local job's kernels.
_LOCAL = "local"

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_FOR_VERSION = _PATH_BENEATH = 1
_NO_NEW_PRIVILEGES = 38
# By Landlock's version, the rights to write, remove and make files; then to move them; then to truncate them.
_WRITES = {1: 0x1FF2, 2: 0x3FF2, 3: 0x7FF2}
_STARTS = "os.exec", "os.posix_spawn", "os.system", "subprocess.Popen"
# For each event that changes files, which of its arguments are a path and the descriptor of that path's folder.
_CHANGES: dict[str, list[tuple[int, int | None]]] = {
    "os.chmod": [(0, 2)],
    "os.chown": [(0, 3)],
    "os.link": [(0, 2), (1, 3)],
    "os.mkdir": [(0, 2)],
    "os.remove": [(0, 1)],
    "os.removexattr": [(0, None)],
    "os.rename": [(0, 2), (1, 3)],
    "os.rmdir": [(0, 1)],
    "os.setxattr": [(0, None)],
    "os.symlink": [(1, 2)],
    "os.truncate": [(0, None)],
}


def outside(scratch: str, copies: str) -> None:
    """From now on this process changes no file but in these folders. It may still write to devices."""
    folders = scratch, copies
    _restrict(folders)
    with suppress(OSError):
        _native.write_only_in([*_prefixes(folders), "/dev"])
    _watch(folders, copies, lambda *_: True)
    _divert_writes(folders)


def endangered() -> list[str]:
    """What compiled code has tried to overwrite or remove since `outside`, and would reach in a local kernel too."""
    # Such a kernel has these of its own, and a home too, in whose hidden folders libraries keep their caches.
    harmless = f"{os.path.realpath(os.path.expanduser('~'))}/.", *_prefixes(["/tmp", "/var/tmp", "/var/cache"])
    paths = {f"{os.fspath(path)}/" for path in _native.spared_files()}
    # Git takes a lock in its folder even to tell a version.
    own = "/__pycache__/", "/.git/"
    return sorted(path[:-1] for path in paths if not path.startswith(harmless) and not any(it in path for it in own))


def require_landlock(files: Sequence[str]) -> None:
    """Nothing else can keep these from the compiled code of a local kernel."""
    if files and not _rights():
        raise InvalidJob(
            f"compiled code opens {files[0]} for writing, or removes it, as your modules are imported, and without "
            "Landlock a local kernel would do so again: do that in a function"
        )


@contextmanager
def while_importing(copies: str, endangers_files: bool) -> Iterator[None]:
    """For a kernel's import of the user's modules. That of a local job has the user's files in its reach.

    If compiled code `endangers_files`, the kernel can write only where a node's can, for as long as it lives.
    """
    if os.environ.get("GRIDSPAN_SITE") != _LOCAL:
        yield
        return
    places = "HOME", "GRIDSPAN_CACHE", "NUMBA_CACHE_DIR", "XDG_CACHE_HOME"
    folders = [os.getcwd(), tempfile.gettempdir(), "/tmp", "/var/tmp", *filter(None, map(os.environ.get, places))]
    if endangers_files:
        _restrict(folders)
    is_importing = True

    def applies(event: str, arguments: tuple[Any, ...]) -> bool:
        adds_to_a_log = event == "open" and arguments[2] & os.O_APPEND
        return is_importing and not adds_to_a_log and is_asked_by_the_user(copies)

    def restricting(start: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(start)
        def restricted(*arguments: Any, **options: Any) -> Any:
            if not (is_importing and _rights() and is_asked_by_the_user(copies)):
                return start(*arguments, **options)
            # Landlock cannot be lifted, but binds only one thread and the processes that it starts.
            with ThreadPoolExecutor(1, initializer=_restrict, initargs=(folders,)) as thread:
                return thread.submit(start, *arguments, **options).result()

        return restricted

    for name in "system", "posix_spawn", "posix_spawnp":
        replace_in_os(name, restricting(getattr(os, name)))
    setattr(subprocess.Popen, "_execute_child", restricting(getattr(subprocess.Popen, "_execute_child")))
    _watch(folders, copies, applies)
    yield
    is_importing = False


def replace_in_os(name: str, function: Callable[..., Any]) -> None:
    """A pool of processes pickles a function by its module and name, which must lead back to it."""
    function.__module__, function.__qualname__ = "os", name
    setattr(os, name, function)


def is_asked_by_the_user(copies: str) -> bool:
    """Whether the module that is being imported is one of the user's."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_name != "<module>" and "importlib._" not in frame.f_code.co_filename:
        frame = frame.f_back
    return frame is not None and frame.f_code.co_filename.startswith(copies)


def _prefixes(folders: Sequence[str]) -> tuple[str, ...]:
    return tuple(f"{os.path.realpath(folder)}/" for folder in folders)


def _divert_writes(folders: Sequence[str]) -> None:
    """Makes `open` write a private file in place of any other, such as a module's log."""
    own = (*_prefixes(folders), "/dev/", "/proc/")
    private = tempfile.mkdtemp(dir=folders[0])
    diverted: dict[str, str] = {}
    real_open = io.open

    def open_private(file: Any, mode: str = "r", *rest: Any, **options: Any) -> Any:
        path = "/dev/fd" if isinstance(file, int) else os.path.abspath(os.fsdecode(file))
        if "r" not in mode and not f"{path}/".startswith(own):
            diverted.setdefault(path, f"{private}/{len(diverted)}")
        opened = real_open(diverted.get(path, file), mode, *rest, **options)
        if path in diverted:
            buffered = getattr(opened, "buffer", opened)
            setattr(getattr(buffered, "raw", buffered), "name", os.fspath(file))
        return opened

    for module in builtins, io:
        setattr(module, "open", open_private)


def _watch(folders: Sequence[str], copies: str, applies: Callable[[str, tuple[Any, ...]], bool]) -> None:
    own = _prefixes(folders)
    shared_memory: set[str] = set()

    def check(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _STARTS and not _rights() and applies(event, arguments) and is_asked_by_the_user(copies):
            why = "without Landlock, a module may not start a process as it is imported: do that in a function"
            raise PermissionError(errno.EACCES, why)
        if event != "open" and event not in _CHANGES or not applies(event, arguments):
            return
        for path in _changed_by(event, arguments):
            if event == "open" and arguments[2] & os.O_EXCL and path.startswith("/dev/shm/"):
                shared_memory.update(() if os.access(path, os.F_OK) else [path])
            elif not f"{path}/".startswith(own) and path not in shared_memory:
                if event == "os.mkdir" and os.access(path, os.F_OK):
                    raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), path)
                why = "a module may not change your files as it is imported: do that in a function"
                raise PermissionError(errno.EACCES, why, path)

    sys.addaudithook(check)


def _call(function: str, *arguments: int | bytes) -> int:
    call = getattr(ctypes.CDLL(None, use_errno=True), function)
    result: int = call(*(ctypes.c_long(given) if isinstance(given, int) else given for given in arguments))
    if result < 0:
        raise OSError(ctypes.get_errno(), "Landlock")
    return result


@functools.cache
def _rights() -> int:
    """Those that this machine's Landlock can take away. 0 if it has none."""
    try:
        return _WRITES[min(_call("syscall", _CREATE_RULESET, 0, 0, _ASK_FOR_VERSION), max(_WRITES))]
    except OSError:
        return 0


def _restrict(folders: Sequence[str]) -> None:
    if not (rights := _rights()):
        return
    rules = _call("syscall", _CREATE_RULESET, struct.pack("=Q", rights), 8, 0)
    for folder in *filter(os.path.isdir, folders), "/dev":
        descriptor = os.open(folder, os.O_PATH)
        _call("syscall", _ADD_RULE, rules, _PATH_BENEATH, struct.pack("=Qi", rights, descriptor), 0)
        os.close(descriptor)
    _call("prctl", _NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    _call("syscall", _RESTRICT_SELF, rules, 0)
    os.close(rules)


def _changed_by(event: str, arguments: tuple[Any, ...]) -> Iterator[str]:
    """The real paths of the files that the event is about to change."""
    if event == "open" and not isinstance(arguments[0], int) and arguments[2] & (os.O_WRONLY | os.O_RDWR | os.O_TRUNC):
        path = os.path.realpath(os.fsdecode(arguments[0]))
        if not path.startswith(("/dev/", "/proc/")) or path.startswith("/dev/shm/"):
            yield path
    for place, folder in _CHANGES.get(event, ()):
        if isinstance(arguments[place], int):
            continue
        start = "" if folder is None or arguments[folder] < 0 else f"/proc/self/fd/{arguments[folder]}"
        above, name = os.path.split(os.path.join(start, os.fsdecode(arguments[place])).rstrip("/"))
        yield os.path.join(os.path.realpath(above), name)
