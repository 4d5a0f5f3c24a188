"""A job's function and the user's own modules, as the files that the nodes get."""

import hashlib
import os
import shutil
import tempfile
import weakref
from collections.abc import Callable, Mapping
from dataclasses import replace
from pathlib import Path

from . import _by_name, _pickling
from ._by_name import Named
from ._errors import InvalidJob
from ._kernel import MODULES, TASK, Task


class Code:
    """Holds their state at one moment, in a folder that lasts as long as this does."""

    def __init__(
        self,
        task: Task,
        initializer: Callable[[], object] | str | None,
        modules: list[str],
        env: Mapping[str, str],
        may_be_retried: bool,
        is_local: bool,
        has_own_packages: bool,
    ) -> None:
        if isinstance(initializer, str):
            if type(task.function) is not Named:
                raise InvalidJob("initializer: give a function, or give the job's function by its name too")
            initializer = Named(initializer)
        if initializer is not None and not callable(initializer):
            raise InvalidJob(f"initializer: {type(initializer).__name__} cannot be called; give a function")
        if not callable(task.function):
            raise InvalidJob(f'function: {type(task.function).__name__} cannot be called; give one, or "module:function"')
        task = replace(task, initializer=initializer)
        self.folder = Path(tempfile.mkdtemp(prefix="gridspan-"))
        self._remove = weakref.finalize(self, _remove, self.folder, os.getpid())
        self.changed: list[str] = []
        """The names of the values that the program has changed, and that are sent."""
        if type(task.function) is Named:
            _by_name.write(task, modules, env, self.folder, has_own_packages)
        else:
            self.changed = _pickling.write(task, modules, env, self.folder, may_be_retried, is_local)
        self.files = {name: str(self.folder / name) for name in (TASK, MODULES) if (self.folder / name).exists()}

    def remove(self) -> None:
        self._remove()

    def digest(self) -> bytes:
        """Equal for two that give the kernels the same."""
        digest = hashlib.blake2b()
        for file in sorted(filter(Path.is_file, self.folder.rglob("*"))):
            digest.update(bytes(file.relative_to(self.folder)) + b"\0" + hashlib.blake2b(file.read_bytes()).digest())
        return digest.digest()


def _remove(folder: Path, owner: int) -> None:
    # A child of `fork` inherits the finaliser, but not the folder.
    if os.getpid() == owner:
        shutil.rmtree(folder, ignore_errors=True)
