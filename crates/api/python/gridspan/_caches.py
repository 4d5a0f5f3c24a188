"""Reads and fills the caches of `functools`, which have no interface for that."""

import copy
import functools
import gc
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

CACHED = type(functools.cache(len))
Entry = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...], Any]
"""A call's arguments, its named arguments, and its result."""
Undone = Callable[[Any, Any], AbstractContextManager[None]]
"""Takes back what a function does meanwhile to its arguments, and to the user's modules."""

# In a key, it stands between the arguments and the named ones.
_MARK = next(it for it in gc.get_referents(functools.cache(len)) if type(it) is object)
_unfilled: list[tuple[Any, list[Entry], list[Any]]] = []


class _Token:
    """Is kept by a cache in place of entries that it has not been given, until the cache is cleared or evicts it."""


def mark(cache: Any, target: Any) -> Any:
    """Returns a weak reference to a new token in the cache. `target` is the `partial` that the cache calls."""
    token = _Token()
    target.__setstate__((lambda _: None, (), None, None))
    cache(token)
    return weakref.ref(token)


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


# A job's pickle calls the next two.


def new(function: Callable[..., Any], options: dict[str, Any]) -> Any:
    return functools.lru_cache(**options)(functools.partial(function))


def restore(cache: Any, state: tuple[Any, ...]) -> None:
    """The entries wait for `fill`, since their keys cannot be hashed until they are whole."""
    attributes, calls, *checks = state
    vars(cache).update(attributes)
    _unfilled.append((cache, calls, checks))


def fill(undone: Undone) -> None:
    """Repeats each call, with a function that only gives the result."""
    while _unfilled:
        cache, calls, checks = _unfilled.pop()
        target = function_of(cache)
        own = target.__reduce__()[2]
        cache.cache_clear()
        runs = [check.begin(cache, target) for check in checks]
        if calls and all(it is None or type(it) is bool and not (given or named) for given, named, it in calls):
            made = {it[:2]: it[2] for it in calls}
            target.__setstate__((_set_up, (own[0], made, mark(cache, target), undone), None, None))
        else:
            for arguments, named, result in calls:
                target.__setstate__((_recall, (result,), None, None))
                cache(*arguments, **dict(named))
            target.__setstate__(own)
        for run in runs:
            target.__setstate__((run, (copy.copy(target),), None, None))


def _recall(result: Any, /, *_: Any, **__: Any) -> Any:
    return result


def _set_up(function: Any, made: dict[Any, Any], token: Any, undone: Undone, /, *arguments: Any, **named: Any) -> Any:
    """A function without a result is cached so that it runs once in each process, as one that prepares a library is.

    So it runs here too. What it did to the user's objects has been sent, and must not happen twice.
    """
    key = arguments, tuple(named.items())
    if token() is None or key not in made:
        return function(*arguments, **named)
    with undone(function, key):
        try:
            function(*arguments, **named)
        except Exception as error:
            raise RuntimeError(
                f"{name_of(function)} is taken for a set-up, and failed as it ran again here ({error!r}): "
                "if the nodes need not run it, let it return something other than `None` or a `bool`"
            ) from error
    return made.pop(key)


def name_of(function: Any) -> str:
    return f"the cached function {getattr(function, '__qualname__', function)}"
