"""Arrays of tasks, and the files that they leave. Runs at the site `north` of a lab."""

import os
import re
import subprocess
from pathlib import Path

import gridspan
import pytest


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def texts(folder):
    return {path.name: path.read_text() for path in Path(folder).iterdir()}


def test_the_recipe_runs_as_written():
    recipe = Path(__file__).parents[4] / "docs/guide/task-arrays.md"
    printed = ""
    for language, block in re.findall(r"^```(sh|python)\n(.*?)^```", recipe.read_text(), re.DOTALL | re.MULTILINE):
        command = ["bash", "-ec", block] if language == "sh" else ["python", "-c", block]
        ran = subprocess.run(command, check=False, text=True, capture_output=True, timeout=600)
        assert ran.returncode == 0 and "warning" not in ran.stderr.lower(), block + ran.stdout + ran.stderr
        printed += ran.stdout
    doubled = {f"{task}.out": f"{2800 + 200 * task}\n" for task in range(1, 21)}
    assert printed.startswith("".join(f"task {task} of 20\n" for task in range(1, 21)))
    assert texts("results") == doubled | {f"{task}.txt": str(task) for task in range(1, 21)}
    assert texts("odd-tasks/results") == dict(list(doubled.items())[::2])
    assert Path("total.txt").read_text() == "".join(doubled.values())


def shot(chunk):
    assert not os.listdir("results")
    os.mkdir(f"results/{chunk.number}")
    Path(f"results/{chunk.number}/count").write_text(os.environ["SLURM_ARRAY_TASK_COUNT"])
    return b"%d " % chunk.number


@pytest.mark.parametrize("local", [False, True])
def test_each_chunk_of_a_long_lived_kernel_brings_its_own_files_to_the_folder_of_the_submission(local, tmp_path):
    os.mkdir("results")
    future = gridspan.submit(shot, array=range(3, 200, 2), collect="results/*", local=local)
    os.chdir("results")
    assert future.result() == b"".join(b"%d " % task for task in range(3, 200, 2))
    assert {int(task): texts(task) for task in os.listdir()} == {task: {"count": "99"} for task in range(3, 200, 2)}
    if not local:
        gridspan.attach(future.id, output=tmp_path / "again").result()
        assert len(os.listdir(tmp_path / "again/results")) == 99


def test_a_function_that_only_leaves_files_does_not_succeed():
    def writes(chunk):
        Path("forgotten").write_text("a night's work")
        return b""

    with pytest.raises(gridspan.JobFailed, match="forgotten.*--collect"):
        gridspan.submit(writes, tasks=1, reduce="concat", dtype="u1", local=True).result()
