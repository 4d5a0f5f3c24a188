"""The kernel that `submit` starts: `python -m gridspan._serve VERSION [NAME=PATH]...`"""

import pickle
import sys
from pathlib import Path

from . import _changes
from ._kernel import CHANGES, MODULES, TASK, next_job

if __name__ == "__main__":
    own = "{}.{}".format(*sys.version_info)
    if sys.argv[1] != own:
        sys.exit(
            f"the job was submitted from Python {sys.argv[1]}, and {sys.executable} on this node is "
            f"{own}: name the right one with python=, or send yours with software=True"
        )
    files = {name: Path(path) for name, path in (entry.split("=", 1) for entry in sys.argv[2:])}
    if MODULES in files:
        modules = files.pop(MODULES)
        sys.path.insert(0, str(modules))
        if (modules / CHANGES).exists():
            _changes.apply(pickle.loads((modules / CHANGES).read_bytes()))
    task, has_job = files.pop(TASK), True
    while has_job:
        pickle.loads(task.read_bytes()).serve(files)
        has_job = next_job()
