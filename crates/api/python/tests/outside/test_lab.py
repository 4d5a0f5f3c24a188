"""`gridspan.Lab` and `local=True`, from a program that is in no lab and has no home."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import gridspan
import numpy
import pytest

JOB = dict(input="survey.bin", split="bytes:8", dtype="i8", shape=1)


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    """Temporary files go to the exported folder, as they do where $TMPDIR is a shared scratch disk."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("GRIDSPAN_HOME", raising=False)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.setattr(tempfile, "tempdir", None)
    (tmp_path / "tmp").mkdir()
    numpy.arange(8).tofile("survey.bin")


def wait_until(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_a_lab_takes_jobs_through_faults_until_it_is_closed():
    def scaled(chunk):
        return chunk.array("i8") * chunk.arrays["gain"]

    with gridspan.Lab(nodes=1, rtt_ms=2) as lab:
        assert lab.sites == ["site0", "site1", "site2"]
        assert len(lab.event(do="kill", what="leader", site="site0")) == 1
        future = gridspan.submit(scaled, broadcast={"gain": numpy.array([2])}, sites="site2", **JOB)
        assert future.result() == [56]
        assert lab.bytes()["site0", "site2"] > 0
        with pytest.raises(gridspan.LabError, match="mars"):
            lab.event(do="kill", what="site", site="mars")
        unfinished = gridspan.submit(lambda _: time.sleep(600), **JOB)
        assert (own := Path(lab._environment["GRIDSPAN_LAB"])).exists()
    assert os.listdir("tmp") == [] and not own.exists()
    with pytest.raises(gridspan.JobFailed, match="the lab was closed"):
        unfinished.result(timeout=120)
    with pytest.raises(gridspan.LabError, match="closed"):
        gridspan.submit(scaled, home=lab, **JOB)
    with pytest.raises(gridspan.InvalidJob, match="GRIDSPAN_HOME"):
        gridspan.submit(scaled, **JOB)


def test_a_lab_ends_with_a_program_that_is_killed():
    program = """import gridspan, os, pathlib
world = pathlib.Path(gridspan.Lab(nodes=1)._environment["GRIDSPAN_LAB"], "world")
assert world.exists()
pathlib.Path("where").write_text(str(world))
os.kill(os.getpid(), 9)"""
    assert subprocess.run([sys.executable, "-c", program]).returncode == -9
    wait_until(lambda: not Path(Path("where").read_text()).exists())


def test_a_lab_that_cannot_start_says_why():
    with pytest.raises(gridspan.LabError, match="absent.toml"):
        gridspan.Lab(topology="absent.toml")
    assert os.listdir("tmp") == []


def test_a_local_job_reports_progress_and_is_cancelled():
    future = gridspan.submit(lambda c: [time.sleep(600 * (c.number == 7)) or 1], local=True, **JOB)
    wait_until(lambda: future.progress() == (7, 8))
    assert future.cancel() and future.cancelled()
    wait_until(lambda: os.listdir("tmp") == [])
    assert future.progress() == (7, 8)


def test_a_local_job_ends_with_its_program():
    program = f"import gridspan, time; gridspan.submit(lambda _: time.sleep(600), local=True, **{JOB})"
    subprocess.run([sys.executable, "-c", program], check=True)
    assert os.listdir("tmp") == []


def test_an_unsaved_step_is_computed_again_if_it_is_lost_on_the_way():
    def gated(chunk):
        Path(f"{gate}-{chunk.site}").touch()
        while not gate.exists():
            time.sleep(0.05)
        return chunk.array("i8")

    with gridspan.Lab(nodes=1, rtt_ms=2) as lab, gridspan.lease(slots=3) as lease:
        for victim in ("leader", "site"):
            gate = Path(lab._environment["GRIDSPAN_LAB"], "world/shared", victim)
            step = lease.submit(gated, save=False, **JOB)
            wait_until(Path(f"{gate}-site2").exists)
            lab.event(do="kill", what=victim, site="site2")
            gate.touch()
            assert step.result() == [28]
