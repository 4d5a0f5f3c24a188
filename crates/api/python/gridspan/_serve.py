"""The kernel that `submit` starts: `python -m gridspan._serve VERSION [NAME=PATH]...`"""

import itertools
import os
import pickle
import sys
from pathlib import Path

from . import _environ, _restore
from ._kernel import CHANGES, MODULES, TASK, next_job, set_output_aside


def _serve_jobs(task: Path, modules: Path | None, files: dict[str, Path]) -> None:
    """Returns when no job follows, or when the next could not begin with the values that were sent."""
    sent = pickle.loads((modules / CHANGES).read_bytes()) if modules and (modules / CHANGES).exists() else None
    own = {"__main__", *(sent.own if sent else ())}
    for served in itertools.count():
        with task.open("rb") as file:
            # First, since a package may read a variable as it is imported.
            _environ.guard(pickle.load(file), own)
            if modules and sent and not served:
                _restore.start(sent, modules)
            if not _restore.load(file).serve(files, is_warm=served > 0) or not next_job():
                return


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
    sys.modules["__main__"] = _restore.script()
    if modules:
        sys.path.insert(0, str(modules))
    _serve_jobs(files.pop(TASK), modules, files)
