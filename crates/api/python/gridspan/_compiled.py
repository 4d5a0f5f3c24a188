"""Reads the state of compiled objects that cannot be pickled, for the kinds that show all of it.

Any other such object may have changed since its module was imported, and nothing can tell.
"""

import hashlib
import inspect
import io
import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any

Parts = dict[Any, Any]


def digest(contents: bytes | memoryview) -> bytes:
    return hashlib.blake2b(contents).digest()


def state_of(value: Any) -> Parts | None:
    """What its text and its attributes leave out, or `None` if some of that is hidden."""
    with suppress(Exception):
        for kind in type(value).__mro__:
            if read := _READERS.get(f"{kind.__module__}.{kind.__name__}") or _READERS.get(kind.__module__):
                return read(value)
    return None


def is_open_file(value: Any) -> bool:
    """Whether it is a stream whose bytes are in a file, and not in this process."""
    with suppress(Exception):
        return issubclass(type(value), io.IOBase) and value.fileno() >= 0
    return False


def is_closed_file(value: Any) -> bool:
    """A `with` block leaves one behind."""
    with suppress(Exception):
        if str(type(value).__module__).startswith("h5py._hl."):
            return not value.id.valid
        return issubclass(type(value), io.IOBase) and value.closed is True
    return False


def _nothing(_: Any) -> Parts:
    return {}


def _buffer(value: Any) -> Parts:
    with memoryview(value) as contents:
        return {"contents": digest(contents if contents.c_contiguous else contents.tobytes())}


def _hash(value: Any) -> Parts:
    return {"hash": value.copy().digest() if value.digest_size else value.copy().digest(64)}


def _codec(codec: Any) -> Parts:
    return {"state": codec.getstate()}


def _unstarted_generator(generator: Any) -> Parts | None:
    is_unstarted = inspect.getgeneratorstate(generator) == inspect.GEN_CREATED
    return dict(generator.gi_frame.f_locals) if is_unstarted else None


def _factorisation(factors: Any) -> Parts:
    arrays = [array for matrix in (factors.L, factors.U) for array in (matrix.data, matrix.indices, matrix.indptr)]
    return {"factors": digest(b"".join(array.tobytes() for array in (*arrays, factors.perm_r, factors.perm_c)))}


def _database(connection: Any) -> Parts:
    """Its settings, and the rows that no file holds: those in memory, and those of temporary tables."""
    cursor = connection.cursor()
    cursor.row_factory = None
    parts = {name: getattr(connection, name) for name in ("row_factory", "text_factory", "in_transaction")}
    rows = sorted(cursor.execute("PRAGMA function_list").fetchall())
    for _, database, file in cursor.execute("PRAGMA database_list").fetchall():
        if file:
            parts[f"file of {database}"] = os.path.basename(file)
            continue
        for kind, name, sql in cursor.execute(f"SELECT type, name, sql FROM `{database}`.sqlite_master").fetchall():
            rows += [sql, *(cursor.execute(f"SELECT * FROM `{database}`.`{name}`") if kind == "table" else ())]
    return {**parts, "rows": digest(repr(rows).encode())}


# By the name of a class or of a parent, or else of its module.
_READERS: dict[str, Callable[[Any], Parts | None]] = {
    # These never change, or their text says all.
    **dict.fromkeys(["_thread.lock", "_thread.RLock", "builtins.builtin_function_or_method"], _nothing),
    **dict.fromkeys(["builtins.PyCapsule", "builtins.method-wrapper", "random.SystemRandom"], _nothing),
    # What a compiled library holds is not the program's: each process loads it afresh.
    **dict.fromkeys(["builtins.fortran", "_cffi_backend.FFI", "_cffi_backend.Lib"], _nothing),
    "_ctypes.CFuncPtr": lambda function: {"declared": repr((function.argtypes, function.restype))},
    "numpy.ufunc": _nothing,
    "_struct.Struct": lambda layout: {"format": layout.format},
    "weakref.ReferenceType": lambda reference: {"referent": reference()},
    "builtins.weakref": lambda reference: {"referent": reference()},
    "_multiprocessing.SemLock": lambda semaphore: {"count": semaphore._get_value()},
    "_queue.SimpleQueue": lambda queue: {} if queue.empty() else None,
    "builtins.generator": _unstarted_generator,
    "builtins.memoryview": _buffer,
    "mmap.mmap": lambda mapping: {**_buffer(mapping), "position": mapping.tell()},
    "numpy.flatiter": lambda cells: {"base": cells.base, "index": cells.index},
    **dict.fromkeys(["codecs.IncrementalDecoder", "codecs.IncrementalEncoder"], _codec),
    **dict.fromkeys(["_hashlib", "_blake2", "_sha3"], _hash),
    "zlib.Compress": lambda compressor: {"rest": digest(compressor.copy().flush())},
    "builtins.SuperLU": _factorisation,
    "scipy.sparse.linalg._dsolve._superlu.SuperLU": _factorisation,
    "sqlite3.Connection": _database,
}
