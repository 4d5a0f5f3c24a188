"""Sends a function by its name: the kernels import its module afresh, and get only its arguments of the program's state."""

import io
import pickle
import pkgutil
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from . import _environ, _restore, _sources
from ._errors import InvalidJob, argument
from ._kernel import CHANGES, MODULES, TASK, Task

_NAME = re.compile(r"(?!\d)\w+(\.\w+)*:\w+(\.\w+)*")
# Among the modules, so that no warm kernel that has had a program's state serves such a job.
_MARK = "gridspan-by-name"
_NO_VARIABLES = _environ.Unsent({}, [], [], [], [])


@dataclass(frozen=True)
class Named:
    """Is unpickled as the function that it names."""

    name: str

    def __post_init__(self) -> None:
        if not _NAME.fullmatch(self.name):
            raise InvalidJob(f'{self.name!r} names no function: write "module:function", without a folder or `.py`')

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        return pkgutil.resolve_name(self.name)(*args, **kwargs)

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, (self.name,)


class _Pickler(pickle.Pickler):
    """Notes the modules that the pickle refers to."""

    def __init__(self) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file, pickle.HIGHEST_PROTOCOL)
        self.modules: set[str] = set()
        self.named: set[str] = set()

    def reducer_override(self, value: Any) -> Any:
        module = value.name.partition(":")[0] if type(value) is Named else getattr(value, "__module__", None)
        if module == "__main__":
            name = value.name if type(value) is Named else getattr(value, "__qualname__", type(value).__qualname__)
            raise InvalidJob(f"`{name}` is your script's, which the nodes do not import: move it to a module")
        if isinstance(module, str):
            (self.named if type(value) is Named else self.modules).add(module)
        return NotImplemented


def write(task: Task, named: Iterable[str], env: Mapping[str, str], folder: Path, has_own_packages: bool) -> None:
    """Writes the task and the user's own modules to `folder`. With `has_own_packages` the nodes may have more than we."""
    pickler = _Pickler()
    with argument("args", "give values that `pickle` takes"):
        pickler.dump(replace(task, modes=None))
    for module in () if has_own_packages else sorted(pickler.named):
        if not _sources.is_importable(module.partition(".")[0]):
            raise InvalidJob(f"there is no module `{module}` here: put its folder in sys.path")
    copies = _sources.Copies(folder / MODULES, named, env)
    with argument("modules", "make its files readable"):
        copies.add(pickler.modules | pickler.named)
    (folder / TASK).write_bytes(pickle.dumps(_NO_VARIABLES) + pickler.file.getvalue())
    modules = _restore.Modules([], sorted(copies.own), {}, pickle.dumps([]), {}, {}, *copies.lacking_files(()), False)
    copies.write(CHANGES, pickle.dumps(modules))
    # A kernel that another initializer has set up must not serve this job either.
    copies.write(_MARK, pickle.dumps(task.initializer))
