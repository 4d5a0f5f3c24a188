"""Gives a chunk's input a name, for libraries and programs that want one."""

import os
import tempfile
import threading
from pathlib import Path

_HDF5 = b"\x89HDF\r\n\x1a\n"


class ChunkFile:
    """No two chunks have the same name, or a reader that caches by name would give an earlier chunk."""

    def __init__(self, descriptor: int, data: memoryview) -> None:
        self._source = f"/proc/{os.readlink('/proc/self')}/fd/{descriptor}"
        self._data = data
        self._name = f"gridspan-chunk-{os.urandom(8).hex()}"
        self._made: Path | None = None
        self._making = threading.Lock()

    def path(self) -> str:
        with self._making:
            if self._made is None:
                path = Path(tempfile.gettempdir(), f"{self._name}-{os.getpid()}")
                # HDF5 asks where a link leads, and the input itself has no name.
                if any(self._data[start : start + 8] == _HDF5 for start in (0, *(512 << step for step in range(12)))):
                    path.write_bytes(self._data)
                else:
                    path.symlink_to(self._source)
                self._made = path
        return str(self._made)

    def close(self) -> None:
        if self._made:
            self._made.unlink(missing_ok=True)
