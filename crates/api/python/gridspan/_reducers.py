"""Exact ways to pickle the things that cloudpickle, NumPy or an inherited `__reduce__` would approximate."""

import enum
import gc
import io
import operator
import pickle
from collections import OrderedDict
from types import FunctionType, MappingProxyType, MemberDescriptorType
from typing import Any

import numpy

from . import _graph, _restore

Reduced = tuple[Any, ...]

_VIEWS = {type(getattr(table, name)()): name for table in ({0: 0}, OrderedDict()) for name in ("keys", "values", "items")}
# How to read an object's value as its built-in parent has it.
_BUILT_IN: dict[type, Any] = {
    **dict.fromkeys([object, list, dict], lambda _: ()),
    **{kind: getattr(kind, "__getnewargs__") for kind in (bytes, complex, float, int, str, tuple)},
}


def of_view(value: Any) -> Reduced | None:
    """For what shows another object's contents. That object is sent, and the view is made again."""
    kind = type(value)
    if kind is MappingProxyType:
        return _restore.read_only, (gc.get_referents(value)[0],)
    if kind in _VIEWS:
        table = gc.get_referents(value)[0]
        return getattr(OrderedDict if kind.__name__.startswith("odict") else dict, _VIEWS[kind]), (table,)
    if kind is memoryview:
        return _of_memoryview(value)
    return None


def _of_memoryview(view: Any) -> Reduced:
    whole = memoryview(view.obj)
    is_all = view.c_contiguous and whole.c_contiguous and view.nbytes == whole.nbytes
    if is_all and not whole.readonly:
        owner = view.obj
    elif whole.readonly:
        owner = view.tobytes()
    else:
        raise pickle.PicklingError("a memoryview shows a part of a buffer that can be written")
    arguments = owner, view.format, view.shape, view.readonly
    # It fails here, and not on the nodes, for a format to which Python cannot cast.
    _restore.memory(*arguments)
    return _restore.memory, arguments


def of_text_file(file: io.TextIOWrapper, reduced: Reduced) -> Reduced:
    """Mends cloudpickle's copy, which takes the file's position in bytes for one in characters."""
    copy = reduced[1][0]
    if isinstance(copy, io.StringIO):
        position = file.tell()
        copy.seek(len(copy.getvalue()) - len(file.read()))
        file.seek(position)
    return reduced


def of_array_with_gaps(array: Any) -> Reduced | None:
    """NumPy would turn its bytes to the machine's order and its axes to C's, and make it writeable."""
    if array.flags.forc or array.dtype.hasobject:
        return None
    axes = sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis]))
    # To ask a broadcast array's flag brings a warning.
    is_writeable = not array.__array_interface__["data"][1]
    if array.dtype.isnative and is_writeable and axes == sorted(axes):
        return None
    # Each gap shrinks to one cell, so that NumPy walks the cells in the same order and the same runs.
    strides, step, original_step = [0] * array.ndim, array.itemsize, array.itemsize
    for axis in reversed(axes):
        if stride := array.strides[axis]:
            step += array.itemsize * (abs(stride) != original_step)
            strides[axis] = step if stride > 0 else -step
            step *= array.shape[axis]
            original_step = abs(stride) * array.shape[axis]
    distinct = array[tuple(slice(None if stride else 1) for stride in strides)]
    return _restore.with_gaps, (distinct.tobytes(), array.shape, array.dtype, tuple(strides), is_writeable)


def of_record(record: Any) -> Reduced | None:
    """A record of a structured array shows that array's cells, so it is sent as an index of a view."""
    base = record.base
    if type(base) is not numpy.ndarray or record.dtype.names is None or record.dtype.hasobject:
        return None
    owner = _graph.base_of(base) if type(_graph.base_of(base)) is numpy.ndarray else base
    offset = numpy.frombuffer(record, "u1").ctypes.data - owner.ctypes.data
    if not owner.flags.forc or not 0 <= offset < owner.nbytes:
        return None
    return operator.getitem, (_restore.view(owner, (1,), record.dtype, offset, None, base.flags.writeable), 0)


def of_heir(value: Any, protocol: int) -> Reduced | None:
    """For an object that inherits its way to be pickled from the standard library, as a `Counter`'s subclass does.

    That way knows nothing of the subclass's attributes, nor of what its constructor takes.
    """
    if built_in := _built_in_parent(type(value)):
        items = list.copy(value) if built_in is list else []
        pairs = list(dict.items(value)) if built_in is dict else []
        making = type(value), built_in, *_BUILT_IN[built_in](value)
        return _restore.bare, making, (built_in, items, pairs, None, _attributes(value)), None, None, _restore.fill_container
    parent: Any = _graph.pickling_parent(type(value))
    if parent is None:
        return None
    reduced = value.__reduce_ex__(protocol)
    if not isinstance(reduced, tuple) or reduced[0] is not type(value):
        return None
    state, has_items, has_pairs = (*reduced[2:], None, None, None)[:3]
    items, pairs = list(parent.__iter__(value) if has_items else ()), list(parent.items(value) if has_pairs else ())
    contents = parent, items, pairs, state if hasattr(parent, "__setstate__") else None, _attributes(value)
    return _restore.heir, (type(value), parent, *reduced[1]), contents, None, None, _restore.fill_container


def _built_in_parent(kind: Any) -> type | None:
    """For a class that says nothing of pickling, and whose own methods would run again as an object is unpickled."""
    parent = next(parent for parent in kind.__mro__ if _graph.is_compiled(parent))
    if parent not in _BUILT_IN:
        return None
    methods = {name: method for own in kind.__mro__[::-1] if own not in _BUILT_IN for name, method in vars(own).items()}
    # `namedtuple` gives its classes a hook of its own.
    if any(getattr(methods[name], "__module__", None) != "collections" for name in _graph.PICKLING_HOOKS & methods.keys()):
        return None
    is_plain = parent is object and not methods.keys() & {"__new__", "__setattr__", "__getattr__", "__getattribute__"}
    return None if is_plain else parent


def _attributes(value: Any) -> dict[str, Any]:
    if type(value).__dictoffset__ and object.__getattribute__(value, "__dict__") is value:
        return {"__dict__": value}
    return {**_graph.own_attributes(value), **({"__cause__": value.__cause__} if has_cause(value) else {})}


def has_cause(value: Any) -> bool:
    return issubclass(type(value), BaseException) and value.__cause__ is not None


def of_function(function: FunctionType, reduced: Reduced) -> Reduced:
    """Mends cloudpickle's, which gives each function cells of its own, and only the globals that it names."""
    make, arguments, (attributes, slots), _, _, fill = reduced
    code, namespace = arguments[:2]
    unnamed: dict[str, object] = {}
    if _graph.globals_of(code) & {"globals", "eval", "exec"}:
        others = {name: value for name, value in function.__globals__.items() if not name.startswith("__")}
        # These may be looked at with `is`, which no stand-in can refuse.
        unnamed = {name: value if value is None or type(value) is bool else ... for name, value in others.items()}
    state = fill, (attributes, {**slots, "__closure__": None}), unnamed
    return make, (code, namespace, None, None, function.__closure__), state, None, None, _restore.fill_function


def of_class(kind: type, reduced: Reduced) -> Reduced:
    """Mends cloudpickle's, which sorts the attributes, drops those that a parent has too, and remakes members."""
    make, arguments, (chosen, slots), _, _, fill = reduced
    attributes = {
        name: chosen.get(name, value)
        for name, value in vars(kind).items()
        if name not in ("__dict__", "__weakref__", "__slotnames__", "__annotate_func__")
        if type(value) is not MemberDescriptorType or value.__objclass__ is not kind or value.__name__ != name
    }
    if issubclass(kind, enum.Enum):
        return make, (*arguments[:3], {}, *arguments[4:]), attributes, None, None, _restore.fill_enumeration
    body = {**arguments[3], "__qualname__": kind.__qualname__}
    # `typing.NamedTuple` forbids them, and gives its own.
    if "__slots__" in attributes and not issubclass(kind, tuple):
        body["__slots__"] = attributes["__slots__"]
    return make, (*arguments[:3], body, *arguments[4:]), (attributes, slots), None, None, fill


def of_member(member: enum.Enum) -> Reduced:
    """For a member of an enumeration that is sent. Its value alone may not be what it was made from."""
    base: Any = next(parent for parent in type(member).__mro__ if _graph.is_compiled(parent))
    if base is object:
        arguments = ()
    else:
        arguments = base.__getnewargs__(member) if hasattr(base, "__getnewargs__") else base.__reduce__(member)[1]
    making = type(member), base, arguments, member._name_
    return _restore.member, making, (None, _graph.own_attributes(member)), None, None, _restore.fill_heir
