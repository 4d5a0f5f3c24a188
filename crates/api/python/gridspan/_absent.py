"""What a kernel has in place of a value that cannot be sent exactly.

A function that never uses the value gives what a direct call gives. One that does is refused, by the value's name.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from types import CodeType, FunctionType
from typing import Any, NoReturn

ADVICE = (
    'make it in an `initializer=`, or submit the function by its name, as "module:function", which sends no state '
    "but its arguments"
)
UNSTEADY = (
    "differs at every import, or between machines: pass it as an argument for this program's value, or make it in "
    "an `initializer=` for each kernel's own"
)

# Python looks these up on the class, without asking `__getattribute__`.
_BINARY = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or"
_OTHERS = (
    "repr str bytes format bool len iter next reversed contains getitem setitem delitem enter exit fspath "
    "int float complex index round trunc floor ceil neg pos abs invert lt le gt ge dir setattr delattr"
)

_refusals: list[str] = []
_reasons: set[str] = set()


class UnsentState(RuntimeError):
    """A kernel has used something that could not be sent."""


def refuse(why: str) -> NoReturn:
    """Fails the chunk, even if the user's code catches the exception."""
    _refusals.append(why)
    raise UnsentState(why)


@contextmanager
def unnoted() -> Iterator[None]:
    """For a look at the user's modules that is Gridspan's own, and no use of what they lack."""
    count = len(_refusals)
    try:
        yield
    finally:
        del _refusals[count:]


def check() -> None:
    """Is called before a chunk's output counts."""
    if _refusals:
        raise UnsentState(_refusals[0])


class Absent:
    """Stands for an object that is equal only to itself, so that a set or a dictionary can hold it."""

    def __init__(self, why: str) -> None:
        object.__setattr__(self, "why", why)
        _reasons.add(why)

    def __getattribute__(self, name: str) -> Any:
        _use(self)


def _use(absent: object, *_: object, **__: object) -> NoReturn:
    refuse(object.__getattribute__(absent, "why"))


class AbsentValue(Absent):
    """Stands for a value that others may be equal to."""

    __eq__ = __ne__ = __hash__ = _use


for _operator in [*_OTHERS.split(), *(side + name for name in _BINARY.split() for side in ("", "r"))]:
    setattr(Absent, f"__{_operator}__", _use)


class AbsentCallable(Absent):
    """`callable` asks only an object's class."""

    __call__ = _use


class AbsentCallableValue(AbsentValue, AbsentCallable):
    """Stands for a callable that others may be equal to."""


@Sequence.register
class AbsentSequence(AbsentValue):
    """A pattern of `match` asks an object's class before it asks the object."""


@Mapping.register
class AbsentMapping(AbsentValue):
    """Likewise, for a pattern of keys."""


def kind_for(value: object, *, is_only_itself: bool = False) -> type[Absent]:
    if not is_only_itself and not callable(value) and not issubclass(type(value), (str, bytes, bytearray)):
        for shape, kind in (Sequence, AbsentSequence), (Mapping, AbsentMapping):
            if issubclass(type(value), shape):
                return kind
    if is_only_itself:
        return AbsentCallable if callable(value) else Absent
    return AbsentCallableValue if callable(value) else AbsentValue


class _Checking(type):
    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        if cls is not _TYPE:
            return super().__call__(*arguments, **options)
        kind = type(*arguments, **options)
        if issubclass(kind, Absent):
            _use(arguments[0])
        return cls if kind is type else kind

    def __instancecheck__(cls, value: Any) -> bool:
        return isinstance(value, type) if cls is _TYPE else super().__instancecheck__(value)

    def __subclasscheck__(cls, kind: type) -> bool:
        return issubclass(kind, type) if cls is _TYPE else super().__subclasscheck__(kind)

    def __eq__(cls, other: object) -> bool:
        return other is cls or cls is _TYPE and other is type

    def __hash__(cls) -> int:
        return hash(type)


_TYPE = _Checking("type", (type,), {"__module__": "builtins"})


def watch_type(functions: Iterable[FunctionType]) -> None:
    """`type(x)` asks an object nothing. So if there is a stand-in, these get a `type` that refuses it."""
    for function in functions if _reasons else ():
        if _names_type(function.__code__):
            function.__globals__.setdefault("type", _TYPE)


def _names_type(code: CodeType) -> bool:
    return "type" in code.co_names or any(_names_type(inner) for inner in code.co_consts if type(inner) is CodeType)
