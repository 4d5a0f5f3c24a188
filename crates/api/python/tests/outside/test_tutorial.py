"""Follows docs/tutorial.md and the README, word for word."""

import re
import subprocess
from pathlib import Path

TUTORIAL = Path(__file__).parents[5] / "docs/tutorial.md"


def test_a_newcomer_gets_through_the_tutorial(tmp_path):
    text = TUTORIAL.read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```", text, re.S | re.M)
    tidy = "unset GRIDSPAN_LAB; trap '[ -z \"$GRIDSPAN_LAB\" ] || { gridspan lab down; rm -rf \"$GRIDSPAN_LAB\"; }' EXIT\n"
    ran = subprocess.run(
        ["bash", "-ec", tidy + "".join(blocks)], cwd=tmp_path, text=True, capture_output=True, timeout=600
    )
    assert ran.returncode == 0, ran.stdout + ran.stderr
    assert re.search(r"It prints `(.*)`", text)[1] in ran.stdout
    assert (tmp_path / "night.html").exists()


def test_the_first_jobs_of_the_readme_run_as_written(tmp_path):
    text = (TUTORIAL.parents[1] / "README.md").read_text().partition("## A first job")[2]
    shell, python = re.findall(r"^```(?:sh|python)\n(.*?)^```", text, re.S | re.M)
    subprocess.run(["bash", "-ec", shell], cwd=tmp_path, check=True)
    numbers = (tmp_path / "numbers.txt").read_text().split()
    assert (tmp_path / "reversed.txt").read_text().split() == [number[::-1] for number in numbers]
    (tmp_path / "first.py").write_text(python)
    printed = subprocess.check_output(["python3", "first.py"], cwd=tmp_path, text=True)
    assert printed == f"[{' '.join(['100'] * 10)}]\n"
