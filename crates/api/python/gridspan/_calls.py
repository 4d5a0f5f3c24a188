"""How Python calls travel to the kernels as bytes, and how their outcomes come back.

The user's own functions and classes are left out of those bytes. They travel with the job, as a function of `submit`
does, in a list to which both directions refer by number. So a value comes back as one of the program's own class.
"""

import functools
import io
import pickle
import struct
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from types import ModuleType
from typing import Any

import cloudpickle

from . import _installed
from ._kernel import Chunk

# The broadcast file of which each chunk gets its own calls.
CALLS = "gridspan-calls"
# Before each call and each outcome: the call's number within its job, and the length of what follows.
_HEADER = struct.Struct("<QQ")


class RemoteTraceback(Exception):
    """The cause of an exception that a call raised on a node. Its text is that call's traceback."""


def framed(number: int, contents: bytes) -> list[bytes]:
    return [_HEADER.pack(number, len(contents)), contents]


def unframed(frames: memoryview) -> Iterator[tuple[int, memoryview]]:
    while frames:
        number, length = _HEADER.unpack_from(frames)
        yield number, frames[_HEADER.size : _HEADER.size + length]
        frames = frames[_HEADER.size + length :]


def _code_at(number: int) -> Any:
    """`_Unpickler` puts a look into the job's list in this function's place."""
    raise LookupError(f"only a job has the code {number}")


def _of_the_script(name: str) -> Any:
    return functools.reduce(getattr, name.split("."), sys.modules["__main__"])


class _Unpickler(pickle.Unpickler):
    def __init__(self, pickled: bytes | memoryview, code: Sequence[Any]) -> None:
        super().__init__(io.BytesIO(pickled))
        self.code = code

    def find_class(self, module: str, name: str) -> Any:
        return self.code.__getitem__ if (module, name) == (__name__, "_code_at") else super().find_class(module, name)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, code: Sequence[Any]) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self.code = list(code)
        self.numbers = {id(value): number for number, value in enumerate(code)}

    def pickled(self, value: Any) -> bytes:
        """One that can be loaded by itself."""
        self.clear_memo()
        self.file.seek(0)
        self.file.truncate()
        self.dump(value)
        return self.file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self.numbers:
            return _code_at, (self.numbers[id(value)],)
        return super().reducer_override(value)


def _module_of(value: Any) -> str | None:
    """If it is code: a module, a class, a function, or a wrapper of one such as `functools.cache` makes."""
    if isinstance(value, ModuleType):
        return value.__name__
    is_code = callable(value) and hasattr(value, "__qualname__") and not hasattr(value, "__self__")
    return str(getattr(value, "__module__", None)) if is_code else None


class CallPickler(_Pickler):
    """In the program. It adds the user's own code to the job's list, and notes the installed packages that it meets."""

    def __init__(self, code: Sequence[Any]) -> None:
        super().__init__(code)
        self.packages: set[str] = set()

    def reducer_override(self, value: Any) -> Any:
        module = _module_of(value)
        if module and id(value) not in self.numbers:
            package = module.partition(".")[0]
            if package == "gridspan" or package in sys.stdlib_module_names:
                pass
            elif module == "__main__" or module not in sys.modules or _installed.is_elsewhere(module):
                self.numbers[id(value)] = len(self.code)
                self.code.append(value)
            else:
                self.packages.add(package)
        return super().reducer_override(value)


class _OutcomePickler(_Pickler):
    def reducer_override(self, value: Any) -> Any:
        is_the_scripts = isinstance(value, type) and value.__module__ == "__main__"
        if is_the_scripts and id(value) not in self.numbers and "<locals>" not in value.__qualname__:
            return _of_the_script, (value.__qualname__,)
        return super().reducer_override(value)


def each(function: Callable[..., Any], items: list[tuple[Any, ...]]) -> list[Any]:
    """What one call of a `map` does."""
    return [function(*args) for args in items]


def serve(chunk: Chunk, code: Sequence[Any], _packages: object) -> bytes:
    """In a kernel. The packages are an argument so that the settings which the program has given them are sent."""
    pickler, frames = _OutcomePickler(code), []
    for number, call in unframed(memoryview(chunk.files[CALLS].read_bytes())):
        frames += framed(number, _outcome(call, pickler))
    return b"".join(frames)


def _outcome(call: memoryview, pickler: _Pickler) -> bytes:
    """A traceback, which is empty if the call has returned, and then the value or the exception."""
    try:
        function, args, kwargs = _Unpickler(call, pickler.code).load()
        return b"".join([*framed(0, b""), *framed(1, pickler.pickled(function(*args, **kwargs)))])
    except BaseException as error:
        text = traceback.format_exc().encode(errors="backslashreplace")
        try:
            pickled = pickler.pickled(error)
        except Exception:
            pickled = b""
        return b"".join([*framed(0, text), *framed(1, pickled)])


def returned(outcome: memoryview, code: Sequence[Any]) -> Any:
    """In the program: the call's value. Raises what the call has raised."""
    (_, text), (_, pickled) = unframed(outcome)
    if not text:
        return _Unpickler(pickled, code).load()
    cause = RemoteTraceback(f"on a node\n{str(text, 'utf-8').rstrip()}")
    try:
        error = _Unpickler(pickled, code).load()
    except Exception:
        error = RuntimeError("the call raised an exception that cannot be pickled: see its traceback above")
    raise error from cause
