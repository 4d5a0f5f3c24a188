"""Kernels that stay warm between jobs. Runs at the site `north` of a lab."""

import os
import sys

import gridspan
import numpy
import pytest

SOLVER = """
import os
GAIN, BORN = {gain}, int.from_bytes(os.urandom(7), "little")
"""


@pytest.fixture
def module(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "solver.py").write_text(SOLVER.format(gain=1))
    return tmp_path / "solver.py"


def step(model, offset=0, tasks=1, **options):
    """The process that ran the job on west's only slot, and what it computed."""

    def shot(chunk):
        import solver

        value = solver.GAIN * chunk.arrays["model"].sum() + offset
        return {"born": solver.BORN, "value": value, "chunks": chunk.chunks}

    results = {name: ("i8", (), "max") for name in ["born", "value", "chunks"]}
    options = dict(dict(broadcast={"model": numpy.array(model)}, warm=True), **options)
    result = gridspan.submit(shot, tasks=tasks, results=results, sites="west", **options).result()
    assert result["chunks"] == tasks
    return int(result["born"]), int(result["value"])


def test_a_warm_kernel_gets_each_jobs_model_and_function_and_never_runs_an_old_module(module):
    first, value = step([1, 2])
    assert value == 3
    assert step([10, 20, 30]) == (first, 60)
    assert step([1], offset=5) == (first, 6)

    module.write_text(SOLVER.format(gain=100))
    second, value = step([1, 2])
    assert (second != first, value) == (True, 300)
    assert step([4], tasks=3) == (second, 400)

    for other in [dict(env={"A": "b"}), dict(warm=False)]:
        assert step([4], **other)[0] != second


def test_a_warm_kernel_has_only_its_present_chunk_s_variables():
    def variables(_):
        names = ["GRIDSPAN_FILE", "GRIDSPAN_CHUNK", "FIRST"]
        os.environ.setdefault("FIRST", os.environ.get("GRIDSPAN_FILE", "none"))
        return " ".join(os.environ.get(name, "none") for name in names).encode()

    numpy.zeros(1).tofile("line7")
    job = dict(dtype="u1", reduce="concat", sites="west", warm=True)
    assert gridspan.submit(variables, input="line7", split="file", **job).result().tobytes() == b"line7 0 line7"
    assert gridspan.submit(variables, tasks=1, **job).result().tobytes() == b"none 0 line7"


def test_a_warm_kernel_keeps_its_modules_caches_until_a_value_is_changed(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "counter.py").write_text("STEP, CALLS = 1, None\ndef count(_):\n    CALLS.append(STEP)\n    return CALLS")
    counter = __import__("counter")
    job = dict(tasks=1, dtype="i8", reduce="concat", sites="west", warm=True)
    for step in 2, 1:
        counter.STEP, counter.CALLS = step, []
        assert [gridspan.submit(counter.count, **job).result().tolist() for _ in range(2)] == [[step], [step] * 2]


def test_a_warm_kernel_serves_only_jobs_with_its_initializer(module):
    def gaining(gain):
        return lambda: gain and setattr(__import__("solver"), "GAIN", gain)

    first, value = step([1], initializer=gaining(5))
    assert value == 5
    assert step([2], initializer=gaining(5)) == (first, 10)
    assert step([1], initializer=gaining(None))[1] == 1
    assert [step([1], initializer=gaining(5))[1], step([1])[1]] == [5, 1]


@pytest.mark.parametrize(
    "name, value, change",
    [
        ("number", "1.5", "V *= 1000"),
        ("guarded", "1.5", "if V < 9: numpy.scale = getattr(numpy, 'scale', 1) * 1000; V *= numpy.scale"),
        ("array", "numpy.array([1.5])", "V[:] *= 1000"),
        ("queue", "collections.deque([1.5])", "V.append(V.pop() * 1000)"),
    ],
)
def test_each_job_s_initializer_begins_with_the_values_that_were_sent(name, value, change, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / f"scaled_{name}.py").write_text(
        f"import collections, numpy\nV = {value}\ndef shot(_): return V\ndef prepare():\n    global V\n    {change}"
    )
    solver = __import__(f"scaled_{name}")
    job = dict(initializer=solver.prepare, tasks=1, dtype="f8", shape=1, sites="west", warm=True)
    assert [gridspan.submit(solver.shot, **job).result()[0] for _ in range(3)] == [1500] * 3


def test_nor_does_an_initializer_build_on_a_mode_that_it_has_set():
    def widen():
        __import__("decimal").getcontext().prec += 2

    job = {"initializer": widen, "tasks": 1, "dtype": "i8", "shape": 1, "sites": "west", "warm": True}
    digits = [gridspan.submit(lambda _: __import__("decimal").getcontext().prec, **job).result()[0] for _ in range(3)]
    assert digits == [30] * 3
