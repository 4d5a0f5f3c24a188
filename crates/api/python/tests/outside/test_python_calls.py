"""The guide's page on `map` and `Executor`."""

import re
import subprocess
import sys
from pathlib import Path


def test_the_recipe_runs_as_written(tmp_path):
    page = Path(__file__).parents[5].joinpath("docs/guide/python-calls.md").read_text()
    blocks = ["import gridspan\nlab = gridspan.Lab()", *re.findall(r"```python\n(.*?)```", page, re.DOTALL)]
    (tmp_path / "recipe.py").write_text("\n".join(blocks))
    printed = subprocess.check_output([sys.executable, "recipe.py"], text=True, cwd=tmp_path, timeout=600)
    assert printed == "".join(re.findall(r"```text\n(.*?)```", page, re.DOTALL))
