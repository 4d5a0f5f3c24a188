"""Makes `__subclasses__()` of the user's classes list on a node what it lists in the program."""

import gc
from collections.abc import Callable, Iterable
from typing import Any

from . import _absent

Families = tuple[tuple[type, tuple[type, ...]], ...]
"""Classes, each with its subclasses in order."""


def of(values: Iterable[Any], is_users: Callable[[type], bool]) -> Families:
    """For the user's classes among the values, and for all that derive from those."""
    kinds = {id(value): value for value in values if issubclass(type(value), type) and is_users(value)}
    pending = list(kinds.values())
    while pending:
        new = [heir for heir in type.__subclasses__(pending.pop()) if id(heir) not in kinds]
        kinds.update((id(heir), heir) for heir in new)
        pending += new
    ordered = sorted(kinds.values(), key=lambda kind: (str(kind.__module__), kind.__qualname__))
    return tuple((kind, tuple(type.__subclasses__(kind))) for kind in ordered)


def arrange(families: Families) -> None:
    """In a kernel, which has made them all by now, but in the order in which it came upon them."""
    for parent, heirs in families:
        if issubclass(type(parent), type) and tuple(type.__subclasses__(parent)) != heirs:
            # An earlier job's classes are listed until they are collected.
            gc.collect()
            for heir in heirs:
                # This moves it to the end of its parents' lists.
                type.__setattr__(heir, "__bases__", heir.__bases__)
    for parent, heirs in families:
        if issubclass(type(parent), type) and tuple(type.__subclasses__(parent)) != heirs:
            name = f"{parent.__qualname__}.__subclasses__()"
            _absent.refuse(f"{name} lists other classes on the nodes: keep your own list of them")
