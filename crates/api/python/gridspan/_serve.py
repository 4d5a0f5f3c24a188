"""The kernel that `submit` starts: `python -m gridspan._serve VERSION [NAME=PATH]...`"""

import os
import pickle
import sys
from pathlib import Path

from . import _restore
from ._kernel import CHANGES, MODULES, TASK, next_job, set_output_aside

if __name__ == "__main__":
    own = "{}.{}".format(*sys.version_info)
    if sys.argv[1] != own:
        sys.exit(
            f"the job was submitted from Python {sys.argv[1]}, and {sys.executable} on this node is "
            f"{own}: name the right one with python=, or send yours with software=True"
        )
    files = {name: Path(path) for name, path in (entry.split("=", 1) for entry in sys.argv[2:])}
    modules = files.pop(MODULES, None)
    if modules and (modules / "numpy").is_dir() and str(modules) not in sys.path:
        # This process has imported the environment's NumPy already.
        os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(modules), os.environ.get("PYTHONPATH")]))
        os.execv(sys.executable, sys.orig_argv)
    # The user's code must not take these words for its script's arguments.
    del sys.argv[1:]
    set_output_aside()
    if modules:
        sys.path.insert(0, str(modules))
        if (modules / CHANGES).exists():
            _restore.start(pickle.loads((modules / CHANGES).read_bytes()), modules)
    task, has_job = files.pop(TASK), True
    while has_job:
        _restore.load(task).serve(files)
        has_job = next_job()
