"""Numba compiles the values of globals into a function, and the nodes compile it afresh."""

import importlib
import re
import uuid
import warnings
import weakref
from contextlib import suppress
from types import CodeType
from typing import Any

import numpy

from ._compiled import digest

# Numba reads a larger array where it lies.
_LARGEST_FROZEN_BYTES = 10**6
# In LLVM's text: an array's bytes, and the numbers within a function. Those with small letters are addresses.
_CELLS = re.compile(r'^@\.const\.array\.data\S* = .*?\] (c".*"|zeroinitializer)', re.MULTILINE)
_NUMBER = re.compile(r"(?<=[ <(])(?:-?\d+(?:\.\d+e[-+]\d+)?|0x[0-9A-Z]+)(?=[,)>\s]|$)")

# For each function, the signatures and digests of arrays with which its code was found to agree.
_agreed: weakref.WeakKeyDictionary[Any, set[object]] = weakref.WeakKeyDictionary()


def is_function(value: Any) -> bool:
    return type(value).__name__ == "CPUDispatcher"


def reduced(function: Any) -> tuple[Any, ...]:
    """Numba's own pickle has a random tag, with which a retry would be another job."""
    states = {name: state for name, state in function._reduce_states().items() if name != "uuid"}
    return _rebuild, (function._reduce_class(), states)


def _rebuild(kind: Any, states: dict[str, Any]) -> Any:
    return kind._rebuild(uuid=str(uuid.uuid4()), **states)


def changed_since_compiled(value: Any) -> str | None:
    """If it is a function of Numba's, a global that has another value than the one that was compiled into it."""
    if not is_function(value) and type(value).__name__ != "DUFunc":
        return None
    function = value if is_function(value) else value._dispatcher
    for signature, compiled in list(function.overloads.items()):
        # One that was loaded from Numba's cache has none.
        blocks = getattr(compiled.type_annotation, "blocks", {})
        if blocks and (name := _rebound(function, blocks) or _with_other_cells(function, signature)):
            return name
    return None


def _rebound(function: Any, blocks: Any) -> str | None:
    present = function.py_func.__globals__
    steps = (step for block in blocks.values() for step in block.body)
    for read in (step.value for step in steps if type(step).__name__ == "Assign"):
        if type(read).__name__ != "Global" or read.name not in present:
            continue
        # Code that was inlined from another module has that one's globals.
        if read.loc.filename != function.py_func.__code__.co_filename:
            continue
        is_data = isinstance(read.value, (int, float, complex, str, tuple, numpy.generic, numpy.ndarray))
        if is_data and present[read.name] is not read.value:
            with suppress(Exception):
                if numpy.array_equal(present[read.name], read.value):
                    continue
            return str(read.name)
    return None


def _with_other_cells(function: Any, signature: Any) -> str | None:
    """Only its machine code has the cells that an array had, so that is compared with a new compilation's."""
    arrays = _frozen_arrays(function.py_func)
    state = id(function.overloads[signature]), *(digest(array.tobytes()) for array in arrays.values())
    if not arrays or state in _agreed.setdefault(function, set()):
        return None
    # What cannot be compiled again fails on the nodes too, if it is called.
    with suppress(Exception), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        new = _constants(_compiled_again(function, signature), signature)
        # Two new ones differ if the code holds something else that varies, such as an address.
        if new != _constants(function, signature) and new == _constants(_compiled_again(function, signature), signature):
            return "` or `".join(arrays)
    _agreed[function].add(state)
    return None


def _frozen_arrays(source: Any) -> dict[str, Any]:
    """Those among its globals and in its closure, and in tuples there."""
    held = {name: source.__globals__.get(name) for name in _names_in(source.__code__)}
    for name, cell in zip(source.__code__.co_freevars, source.__closure__ or (), strict=True):
        with suppress(ValueError):
            held[name] = cell.cell_contents
    while tuples := {name: held.pop(name) for name in list(held) if isinstance(held[name], tuple)}:
        held.update({f"{name}[{place}]": part for name, parts in tuples.items() for place, part in enumerate(parts)})
    arrays = {name: value for name, value in held.items() if isinstance(value, numpy.ndarray)}
    return {name: array for name, array in arrays.items() if array.nbytes <= _LARGEST_FROZEN_BYTES}


def _names_in(code: CodeType) -> list[str]:
    inner = (part for part in code.co_consts if type(part) is CodeType)
    return [*code.co_names, *(name for part in inner for name in _names_in(part))]


def _compiled_again(function: Any, signature: Any) -> Any:
    numba = importlib.import_module("numba")
    if not is_function(function):
        return numba.vectorize([signature], **function.targetoptions)(function.py_func)._dispatcher
    again = numba.jit(locals=function.locals, **function.targetoptions)(function.py_func)
    again.compile(function.overloads[signature].signature)
    return again


def _constants(function: Any, signature: Any) -> set[str]:
    text = function.overloads[signature].library.get_llvm_str()
    steps = (line for line in text.splitlines() if line.startswith(" "))
    return {*_CELLS.findall(text), *(number for line in steps for number in _NUMBER.findall(line))}
