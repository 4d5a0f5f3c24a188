"""`gridspan.map` and `gridspan.Executor`. Runs at the site `north` of a lab."""

import concurrent.futures
import importlib
import re
import sys
import threading

import gridspan
import numpy
import pytest

PICKER = """
import dataclasses, os, signal, time
GAIN = 1

@dataclasses.dataclass
class Pick:
    shot: int
    time: float

class Dead(Exception):
    pass

class Unloadable(Exception):
    def __init__(self, shot, why): super().__init__(f"shot {shot} is {why}")

def pick(shot, trace=(1,)):
    if shot == "dead": raise Dead("no signal")
    if shot == "odd": raise Unloadable(4, "odd")
    if shot == "crash": os.kill(os.getpid(), signal.SIGKILL)
    if shot == "endless": time.sleep(3600)
    if shot == "lock": return __import__("threading").Lock()
    return Pick(shot, GAIN * sum(trace))
"""
WAIT_S = 120


@pytest.fixture
def picker(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "picker.py").write_text(PICKER)
    yield importlib.import_module("picker")
    del sys.modules["picker"]


@pytest.fixture
def executor():
    with gridspan.Executor(software=False) as made:
        yield made


@pytest.mark.parametrize("options", [{}, {"chunksize": 7}, {"local": True}])
def test_map_gives_the_values_in_order_and_of_the_programs_own_classes(picker, options):
    traces = [numpy.arange(20_000.0) * shot for shot in range(30)]
    picks = gridspan.map(picker.pick, range(30), traces, software=False, **options)
    assert list(picks) == list(map(picker.pick, range(30), traces))
    assert sorted(gridspan.map("operator:neg", [1, 2], ordered=False, software=False, **options)) == [-2, -1]
    assert list(gridspan.map(picker.pick, [], software=False, **options)) == []


def test_each_call_has_the_state_and_the_arguments_of_its_submission(picker, executor):
    trace, futures = [0], []
    for number in range(1, 4):
        picker.GAIN = 10 * number
        trace[0] = number
        futures.append(executor.submit(picker.pick, 0, trace=trace))
    futures.append(executor.submit("picker:pick", 0, trace))
    picker.GAIN = trace[0] = 0
    assert [future.result(WAIT_S).time for future in futures] == [10, 40, 90, 3]


def test_so_has_a_call_of_an_installed_function_though_a_loop_submits_it(executor):
    futures = []
    for digits in 2, 4, 2:
        with numpy.printoptions(precision=digits):
            futures.append(executor.submit(str, numpy.array([1 / 3])))
    assert [future.result(WAIT_S) for future in futures] == ["[0.33]", "[0.3333]", "[0.33]"]


def in_one_job(executor, function, items):
    return executor._submit(function, [(function, (item,), {}) for item in items], is_shared=True)


def test_a_call_fails_alone_and_with_its_traceback(picker, executor):
    futures = in_one_job(executor, picker.pick, ["dead", "odd", "lock", "crash", 5])
    dead, odd, lock, crash = (future.exception(WAIT_S) for future in futures[:4])
    assert type(dead) is picker.Dead
    assert re.search(r'picker.py", line \d+, in pick\n.*Dead: no signal', str(dead.__cause__), re.DOTALL)
    assert type(odd) is RuntimeError and "shot 4 is odd" in str(odd.__cause__)
    assert type(lock) is TypeError
    assert type(crash) is gridspan.JobFailed
    assert futures[4].result(WAIT_S) == picker.Pick(5, 1)
    with pytest.raises(gridspan.InvalidJob, match="pickle"):
        executor.submit(picker.pick, threading.Lock())


def test_values_come_while_a_call_of_their_job_still_runs_and_a_cancel_ends_that(picker, executor):
    futures = in_one_job(executor, picker.pick, [0, "endless", 2, 3, 4])
    ended = concurrent.futures.as_completed(futures, WAIT_S)
    assert {next(ended).result().shot for _ in range(4)} == {0, 2, 3, 4}
    assert futures[1].cancel()
    executor.shutdown()
    with pytest.raises(RuntimeError, match="shutdown"):
        executor.submit(abs, 1)
