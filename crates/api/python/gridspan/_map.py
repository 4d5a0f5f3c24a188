"""The built-in `map`, on the nodes."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from ._executor import Executor, values_of


def map(
    function: Callable[..., Any] | str, *iterables: Iterable[Any], ordered: bool = True, chunksize: int = 1, **options: Any
) -> Iterator[Any]:
    """As the built-in `map`, on the nodes. It submits all the calls at once, and yields their values as they come.

    Those come in the order of the items, or with `ordered=False` as the calls end. `options` are those of `Executor`.
    """
    executor = Executor(**options)
    futures = executor._map(function, iterables, chunksize)
    executor.shutdown(wait=False)
    return values_of(futures, ordered, None)
