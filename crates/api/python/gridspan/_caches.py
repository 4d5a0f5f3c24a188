"""Reads and fills the caches of `functools`, which have no interface for that."""

import dis
import functools
import gc
import inspect
import itertools
import weakref
from collections.abc import Callable
from typing import Any, NamedTuple

from . import _absent

CACHED = type(functools.cache(len))
Entry = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...], Any]
"""A call's arguments, its named arguments, and its result."""

# In a key, it stands between the arguments and the named ones.
_MARK = next(it for it in gc.get_referents(functools.cache(len)) if type(it) is object)
_unfilled: list[tuple[Any, list[Entry]]] = []


class Unsent(NamedTuple):
    """In an entry, in place of its result. To run the call again could give another, so a kernel refuses it."""

    why: str
    is_any_call: bool = False
    """Whether the arguments cannot be sent either, so that any call which the cache lacks could be this one."""


class _Token:
    """Keeps an unsent entry's place in a cache, so it dies when that would be cleared or evicted."""


def _insides(cache: Any) -> tuple[list[Any], dict[Any, Any], Any]:
    """As the garbage collector is shown them: the links of a bounded cache, the table, and the function."""
    shown = gc.get_referents(cache)
    end = next(place for place in reversed(range(len(shown))) if shown[place] is _MARK)
    table, function = sorted(shown[end - 2 : end], key=callable)
    return shown[1 : end - 2], table, function


def function_of(cache: Any) -> Any:
    return _insides(cache)[2]


def entries(cache: Any) -> list[Entry]:
    """The one that would be evicted first comes first."""
    links, table, _ = _insides(cache)
    pairs = list(table.items())
    if links and pairs:
        step = round(len(links) / len(pairs))
        pairs = list(zip(links[::step], links[1::step]))
    # No call finds an entry whose argument has changed since, and a later one may have taken its place.
    pairs = [(key, it) for key, it in pairs if _has(table, key) and (links or table[key] is it)]
    pairs = list(dict(pairs).items())
    is_typed = cache.cache_parameters()["typed"]
    return [(*_call(key, is_typed), result) for key, result in pairs]


def _has(table: dict[Any, Any], key: Any) -> bool:
    try:
        return key in table
    except Exception:
        return False


def _call(key: Any, is_typed: bool) -> tuple[tuple[Any, ...], tuple[tuple[str, Any], ...]]:
    """A key is a lone number or string, or else the arguments, the names with their values, and the types."""
    if type(key) is not tuple:
        return (key,), ()
    count = next((place for place, it in enumerate(key) if it is _MARK), None)
    if count is None:
        return key[: len(key) // 2] if is_typed else key, ()
    named = (len(key) - 2 * count - 1) // 3 if is_typed else len(key)
    rest = key[count + 1 :]
    return key[:count], tuple(zip(rest[::2], rest[1::2]))[:named]


def is_set_up(cache: Any, entry: Entry) -> bool:
    """Whether the call has no answer, so that it is cached for what it does, as one that prepares a library is.

    What it did outside the user's modules cannot be sent, and to run it again would do the rest twice.
    """
    arguments, named, result = entry
    if result is None and not (arguments or named):
        return True
    code = getattr(inspect.unwrap(function_of(cache)), "__code__", None)
    if code is None or not (result is None or type(result) is bool):
        return False
    steps = list(dis.get_instructions(code))
    for before, step in itertools.pairwise(steps):
        given = step if step.opname == "RETURN_CONST" or step.is_jump_target else before
        if step.opname.startswith("RETURN_") and not (given.opname.endswith("_CONST") and given.argval is result):
            return False
    return True


# A job's pickle calls the next two.


def new(function: Callable[..., Any], options: dict[str, Any]) -> Any:
    return functools.lru_cache(**options)(functools.partial(function))


def restore(cache: Any, state: tuple[dict[str, Any], list[Entry]]) -> None:
    """The entries wait for `fill`, since their keys cannot be hashed until they are whole."""
    attributes, calls = state
    vars(cache).update(attributes)
    _unfilled.append((cache, calls))


def fill() -> None:
    """Gives the caches their entries. Each calls a `partial`, which is pointed at one result after another."""
    while _unfilled:
        cache, calls = _unfilled.pop()
        target = function_of(cache)
        function = target.__reduce__()[2]
        unsent: dict[Any, tuple[weakref.ref[_Token], str]] = {}
        cache.cache_clear()
        for arguments, named, result in calls:
            if type(result) is Unsent:
                token = _Token()
                unsent[None if result.is_any_call else (arguments, named)] = weakref.ref(token), result.why
                arguments, named = (token,), ()
                del token
            target.__setstate__((_recall, (result,), None, None))
            cache(*arguments, **dict(named))
        target.__setstate__((_unless_unsent, (function[0], unsent), None, None) if unsent else function)


def _recall(result: Any, /, *_: Any, **__: Any) -> Any:
    return result


def _unless_unsent(function: Any, unsent: dict[Any, Any], /, *arguments: Any, **named: Any) -> Any:
    for call in (arguments, tuple(named.items())), None:
        if call in unsent and unsent[call][0]() is not None:
            _absent.refuse(unsent[call][1])
    return function(*arguments, **named)
