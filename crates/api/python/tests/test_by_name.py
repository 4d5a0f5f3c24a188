"""Functions that are given by name. Runs at the site `north` of a lab."""

import dataclasses
import importlib
import sys

import gridspan
import numpy
import pytest

SOLVER = """
import os, numpy
from named_tables import OFFSET
GAIN, BORN = 1, int.from_bytes(os.urandom(6), "little")

class Wavelet:
    def __init__(self, peak): self.peak = peak

def shot(chunk, wavelet, scale=1):
    return [GAIN * wavelet.peak * scale + OFFSET + chunk.number]

def raises(chunk):
    return [numpy.geterr()["divide"] == "raise"]

def modes(chunk):
    return [BORN, *raises(chunk), GAIN]

def louder():
    global GAIN
    GAIN = 7

def optional(chunk):
    return [os.path.exists(os.path.join(os.path.dirname(__file__), "gains.txt"))]
"""


@pytest.fixture
def solver(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "named_solver.py").write_text(SOLVER)
    (tmp_path / "named_tables.py").write_text("OFFSET = 1000")
    yield importlib.import_module("named_solver")
    del sys.modules["named_solver"], sys.modules["named_tables"]


def run(function, tasks=1, **options):
    return gridspan.submit(function, tasks=tasks, reduce="concat", dtype="i8", **options).result().tolist()


@pytest.mark.parametrize("local", [False, True])
def test_the_module_is_imported_afresh_and_gets_only_its_arguments(solver, local):
    solver.GAIN, solver.WELLS = 100, open(__file__)  # noqa: SIM115
    given = {"args": (solver.Wavelet(30),), "kwargs": {"scale": 2}, "local": local}
    assert run("named_solver:shot", 2, **given) == [1060, 1061]
    assert run("named_solver:shot", initializer="named_solver:louder", **given) == [1420]


def test_a_function_object_takes_arguments_too(solver):
    solver.GAIN = 100
    assert run(solver.shot, args=[solver.Wavelet(3)], kwargs={"scale": 2}) == [1600]


def test_a_warm_kernel_that_has_had_a_programs_state_or_an_initializer_serves_no_named_function(solver):
    warm = {"warm": True, "sites": "west"}
    with numpy.errstate(divide="raise"):
        assert run(solver.raises, **warm) == [1]
        born, *state = run("named_solver:modes", **warm)
    assert state == [0, 1]
    assert run("named_solver:modes", **warm) == [born, 0, 1]
    assert run("named_solver:modes", initializer="named_solver:louder", **warm)[1:] == [0, 7]
    assert run("named_solver:modes", **warm)[1:] == [0, 1]


def test_a_file_beside_the_module_does_not_pass_for_absent(solver, tmp_path):
    (tmp_path / "gains.txt").touch()
    with pytest.raises(gridspan.JobFailed, match="gains.txt, which your code looks for"):
        run("named_solver:optional", local=True)


def test_mistakes_are_named(solver):
    of_the_script = dataclasses.make_dataclass("Pick", [])
    of_the_script.__module__ = "__main__"
    for function, options, words in [
        ("named_solver.py", {}, "module:function"),
        ("src/named_solver:shot", {}, "module:function"),
        ("__main__:shot", {}, "your script's"),
        ("no_such_solver:shot", {"software": None, "local": True}, "no module `no_such_solver`"),
        ("named_solver:shot", {"args": (of_the_script(),)}, "`Pick` is your script's"),
        ("named_solver:shot", {"args": (lambda: 1,)}, "args: .*pickle"),
        ("named_solver:shot", {"args": "abc"}, "give a tuple"),
        (solver.shot, {"initializer": "named_solver:louder"}, "by its name too"),
    ]:
        with pytest.raises(gridspan.InvalidJob, match=words):
            run(function, **options)
    with pytest.raises(gridspan.JobFailed, match="has no attribute 'shoot'"):
        run("named_solver:shoot", local=True)
