"""Describes all that can be reached from a value: types, order, bytes and sharing.

It uses no pickling, and nothing of Gridspan's, so that it does not share the sender's mistakes.
"""

import array
import collections
import datetime
import decimal
import enum
import fractions
import functools
import pathlib
import re
import struct
import types

import numpy

TEXTUAL = (
    type(None), bool, int, str, bytes, complex, range, decimal.Decimal, fractions.Fraction, pathlib.PurePath,
    datetime.date, datetime.timedelta, re.Pattern, numpy.dtype,
)  # fmt: skip


def observe(root):
    seen, arrays = {}, []

    def look(value):
        kind = type(value)
        if kind is float:
            return struct.pack("d", value).hex()
        if isinstance(value, numpy.generic):
            return str(value.dtype), value.tobytes().hex()
        if isinstance(value, TEXTUAL) and not getattr(value, "__dict__", None):
            return kind.__name__, repr(value)
        if kind in (tuple, slice, frozenset, types.MethodType):
            return kind.__name__, [look(part) for part in contents(value)]
        if id(value) in seen:
            return "again", seen[id(value)][0]
        seen[id(value)] = len(seen), value
        if isinstance(value, type):
            own = vars(value).items() if "tag" in vars(value) else ()
            return value.__name__, [(name, look(part)) for name, part in own if name in ("tag", "other")]
        if isinstance(value, numpy.ndarray):
            arrays.append(value)
        named = [*getattr(value, "__dict__", {}).items(), *slots(value)]
        named = [(name, look(part)) for name, part in named if not name.startswith("_")]
        return look(kind), [look(part) for part in contents(value)], named

    described = look(root)
    writeable = [one for one in arrays if one.flags.writeable]
    shared = [[numpy.shares_memory(one, other) for other in arrays] for one in writeable]
    return repr((described, shared))


def slots(value):
    return [(name, getattr(value, name)) for name in getattr(value, "__slots__", ()) if hasattr(value, name)]


def contents(value):
    match value:
        case numpy.ma.MaskedArray():
            return [value.data.tobytes(), value.mask.tobytes(), value.fill_value, value.hardmask, value.shape]
        case numpy.ndarray():
            cells = list(value.flat) if value.dtype.hasobject else [numpy.asarray(value).ravel("K").tobytes()]
            return [value.dtype, value.dtype.str, value.shape, value.flags.writeable, *cells]
        case collections.defaultdict():
            return [value.default_factory, *value.items()]
        case collections.ChainMap():
            return value.maps
        case dict() | types.MappingProxyType():
            return value.items()
        case collections.deque():
            return [value.maxlen, *value]
        case array.array():
            return [value.typecode, value.tobytes()]
        case enum.Enum():
            return [value.name, value.value]
        case list() | tuple() | set() | frozenset() | bytearray():
            return value
        case float() | int() | str():
            return [repr(value)]
        case slice():
            return [value.start, value.stop, value.step]
        case BaseException():
            return [*value.args, value.__cause__]
        case functools.partial():
            return [value.func, *value.args, *value.keywords.items()]
        case types.MethodType():
            return [value.__self__, value.__name__]
        case types.FunctionType():
            return [value.__name__, value.__defaults__, *(cell.cell_contents for cell in value.__closure__ or ())]
    return []
