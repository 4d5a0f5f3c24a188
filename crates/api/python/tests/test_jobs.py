"""Runs at the site `north` of a lab: see scripts/test-python."""

import concurrent.futures
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import gridspan
import numpy
import pytest

CHUNK_CELLS = 1000
SPLIT = f"bytes:{4 * CHUNK_CELLS}"


@pytest.fixture(scope="module")
def survey():
    rng = numpy.random.default_rng(1)
    values = rng.standard_normal((37, CHUNK_CELLS)) * 10.0 ** rng.integers(-4, 4, (37, 1))
    values.astype("f4").tofile("survey.bin")
    return values.astype("f4")


def in_combine_order(level):
    while len(level) > 1:
        level = [sum(level[i + 1 : i + 2], level[i]) for i in range(0, len(level), 2)]
    return level[0]


@pytest.mark.parametrize("local", [False, True])
def test_a_closure_gives_an_array_in_the_combine_order(survey, local, tmp_path):
    gain = numpy.linspace(1, 2, CHUNK_CELLS, dtype="f4")
    numpy.save(tmp_path / "bias.npy", gain[::-1])

    def scaled(chunk):
        return chunk.array("f4") * gain + numpy.load(chunk.files["bias"])

    future = gridspan.submit(
        scaled,
        input="survey.bin",
        split=SPLIT,
        dtype="f4",
        shape=(10, 100),
        broadcast={"bias": tmp_path / "bias.npy"},
        local=local,
    )
    assert list(concurrent.futures.as_completed([future])) == [future]
    expected = in_combine_order([row * gain + gain[::-1] for row in survey])
    assert future.result().shape == (10, 100)
    assert future.result().tobytes() == expected.tobytes()


def test_a_job_says_what_a_chunk_needs(survey):
    job = dict(input="survey.bin", split=SPLIT, dtype="u1", reduce="concat")
    sites = gridspan.submit(lambda c: os.environb[b"GRIDSPAN_SITE"], sites=["west"], mem="1GB", **job)
    assert sites.result().tobytes() == b"west" * 37
    for option, value in [("cpus", 2), ("gpus", 1), ("mem", "100TB"), ("require", "big")]:
        with pytest.raises(gridspan.InvalidJob, match=f"--{option}"):
            gridspan.submit(lambda c: b"", **{option: value}, **job)


def test_windows_and_concat(survey):
    job = dict(input=Path("survey.bin"), split=SPLIT, dtype="i8")
    marks = gridspan.submit(lambda c: [(2 * c.number, [c.chunks])], shape=74, windows=True, **job)

    def identify(chunk):
        # Every sandbox gives its kernel the same process id.
        return [chunk.number, int(os.environ.setdefault("BORN", str(time.time_ns())))]

    processes = gridspan.submit(identify, reduce="concat", **job)
    assert marks.result().tolist() == [37, 0] * 37
    numbers, births = processes.result().reshape(-1, 2).T
    assert numbers.tolist() == list(range(37))
    assert len(set(births)) < 37 / 2, "the kernel stays alive between chunks"


@pytest.mark.parametrize("local", [False, True])
def test_a_failure_shows_the_traceback(survey, local):
    def picky(chunk):
        return [1 // (chunk.number - 5)]

    job = dict(input="survey.bin", split=SPLIT, dtype="i4", shape=1, local=local)
    with pytest.raises(gridspan.JobFailed, match="(?s)chunk 5.*Traceback.*in picky.*ZeroDivision"):
        gridspan.submit(picky, **job).result()


def test_bad_input_is_raised_at_once():
    with pytest.raises(gridspan.InvalidJob, match="nowhere.bin"):
        gridspan.submit(len, input="nowhere.bin", split=SPLIT, dtype="f4", shape=1)


def test_cancelling_stops_the_job(survey):
    job = dict(input="survey.bin", split=SPLIT, dtype="f4", shape=1)
    future = gridspan.submit(lambda _: time.sleep(600), **job)
    assert future.progress() == (0, 37)
    assert future.cancel()
    assert concurrent.futures.wait([future]).done == {future}
    with pytest.raises(concurrent.futures.CancelledError):
        future.result()
    assert subprocess.run(["gridspan", "wait", future.id]).returncode == 1


def test_a_job_outlives_its_program(survey):
    program = f"""import gridspan
gridspan.submit(lambda c: [c.number], input="survey.bin", split="{SPLIT}", dtype="u8", shape=1, id="orphan")"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert gridspan.attach("orphan", dtype="u8").result().tolist() == [sum(range(37))]


def test_a_program_can_end_with_unfinished_futures():
    future = gridspan.submit(lambda c: time.sleep(600), tasks=1, dtype="u4", shape=1)
    program = f"""import gridspan, time
futures = [gridspan.attach("{future.id}", dtype="u4") for _ in range(20)]
until = time.time() + 0.5
while time.time() < until: pass"""
    try:
        for _ in range(12):
            subprocess.run([sys.executable, "-c", program], check=True)
    finally:
        future.cancel()


def test_a_script_is_a_long_lived_kernel_of_the_command_line(survey):
    Path("sizes.py").write_text(
        "import gridspan\n"
        "for chunk in gridspan.chunks():\n"
        "    chunk.write_window(chunk.number, [len(chunk.data)], 'u4')\n"
    )
    job = f"-i survey.bin --split {SPLIT} --reduce max:u32 --cells 37 --windows --long-lived"
    kernel = ["-b", "script=sizes.py", "--", "env", sys.executable, "{script}"]
    subprocess.run(["gridspan", "run", "-o", "sizes.bin", *job.split(), *kernel], check=True)
    assert numpy.fromfile("sizes.bin", "u4").tolist() == [4 * CHUNK_CELLS] * 37


def test_a_retry_attaches_and_another_function_under_its_id_is_refused(survey):
    program = f"""import gridspan, sys
class Gain:
    factor = int(sys.argv[1])
job = dict(input="survey.bin", split="{SPLIT}", dtype="u8", shape=1, id="monday")
assert gridspan.submit(lambda c: [Gain.factor], **job).result() == [37 * Gain.factor]"""
    runs = [subprocess.run([sys.executable, "-c", program, it], capture_output=True) for it in "223"]
    assert [run.returncode for run in runs] == [0, 0, 1]
    assert b"InvalidJob: --id monday already names a different job" in runs[2].stderr


@pytest.mark.parametrize("local", [False, True])
def test_a_nan_is_a_warning(survey, local):
    job = dict(input="survey.bin", split=SPLIT, dtype="f4", shape=1, local=local)
    with pytest.warns(RuntimeWarning, match="chunk 20 is the first"):
        gridspan.submit(lambda c: [numpy.nan if c.number >= 20 else 1], **job).result()


@pytest.mark.parametrize("local", [False, True])
def test_a_sum_that_overflows_is_a_warning(local):
    results = {"count": "i4", "image": ("f4", 2)}
    with pytest.warns(RuntimeWarning, match="overflowed"):
        gridspan.submit(lambda _: {"count": 1, "image": [1, 3e38]}, tasks=2, results=results, local=local).result()


@pytest.mark.parametrize("local", [False, True])
def test_a_skipped_chunk_raises_an_error_that_holds_the_rest(local):
    numpy.array([0, 1, -2, 3]).tofile("skipped.bin")
    job = dict(input="skipped.bin", split="bytes:8", dtype="i8", shape=4, windows=True, local=local)
    with pytest.raises(gridspan.IncompleteResult, match="lacks 1 of 4") as caught:
        gridspan.submit(lambda c: [(c.number, [1 // int(c.array("i8")[0] >= 0)])], skip_failed=1, **job).result()
    assert (caught.value.result.tolist(), caught.value.missing) == ([1, 1, 0, 1], [2])


def test_a_failed_job_is_previewed_repaired_resumed_and_broadcast():
    numpy.array([1, 2, 0, 4]).tofile("repaired.bin")
    result = dict(dtype="i8", shape=4)
    job = dict(input="repaired.bin", split="bytes:8", windows=True, **result)
    with pytest.raises(gridspan.JobFailed):
        gridspan.submit(lambda c: [(c.number, [12 // int(c.array("i8")[0])])], id="twelfths", **job).result()
    preview, missing = gridspan.fetch_partial("twelfths", **result)
    assert 2 in missing
    assert preview.tolist() == [0 if at in missing else it for at, it in enumerate([12, 6, 4, 3])]
    numpy.array([1, 2, 3, 4]).tofile("repaired.bin")
    assert gridspan.resume("twelfths", **result).result().tolist() == [12, 6, 4, 3]
    again = gridspan.submit(
        lambda c: [(0, numpy.fromfile(c.files["last"], "i8"))], broadcast={"last": "job:twelfths"}, **job
    )
    assert again.result().tolist() == [48, 24, 16, 12]


def test_a_function_runs_in_each_rank_with_its_own_software(survey, tmp_path):
    (tmp_path / "gain").write_text("3")

    def ranked(chunk):
        print("not part of the output")
        gain = int(Path(os.environ["GRIDSPAN_SOFTWARE"], "gain").read_text())
        return [len(chunk.data), gain * int(os.environ["GRIDSPAN_RANK"])]

    options = {"input": "survey.bin", "split": SPLIT, "dtype": "u4", "reduce": "concat"}
    future = gridspan.submit(ranked, nodes=2, software=tmp_path, **options)
    assert future.result().tolist() == [4 * CHUNK_CELLS, 0, 0, 3] * len(survey)
    future = gridspan.submit(ranked, ranks_per_node=2, software=tmp_path, local=True, **options)
    assert future.result().tolist() == [4 * CHUNK_CELLS, 0, 0, 3] * len(survey)


@pytest.mark.parametrize("local", [False, True])
def test_windows_are_added_in_the_order_of_their_places(local):
    def add(**options):
        def shot(chunk):
            return [(0, numpy.float32([[1e8, 1, -1e8, 1][chunk.number]]))]

        return gridspan.submit(shot, tasks=4, dtype="f4", shape=1, windows=True, local=local, **options).result()[0]

    places = numpy.array([[0, 5], [2, 5], [1, 5], [3, 5]])
    assert add(place=places) == add(place=[0, 2, 1, 3]) == 2
    assert add(place=places, order="survey") == 0
    with pytest.raises(gridspan.InvalidJob, match="3 places"):
        add(place=places[:3])


def test_costly_chunks_start_first_and_the_result_is_the_same():
    numpy.arange(64, dtype="u1").tofile("shots.bin")
    job = dict(input="shots.bin", split="bytes:1", dtype="i8", reduce="concat", sites=["west"])

    def start(chunk):
        began = time.time_ns()
        time.sleep(0.05)
        return [chunk.number, began]

    costs = numpy.where(numpy.arange(64) < 60, 1, 100)
    numbers, starts = gridspan.submit(start, costs=costs, **job).result().reshape(-1, 2).T
    assert numbers.tolist() == list(range(64))
    assert starts[60:].max() < numpy.median(starts)
    for wrong, why in [([1, 2, 3], "3 numbers"), ([1.0] * 63 + [-2.0], "-2")]:
        with pytest.raises(gridspan.InvalidJob, match=why):
            gridspan.submit(start, costs=wrong, **job)


@pytest.mark.parametrize("local", [False, True])
def test_each_chunk_gets_its_box_and_an_edit_is_computed_alone(local):
    model = numpy.arange(40 * 30, dtype="f4").reshape(40, 30)
    boxes = [numpy.s_[4 * shot : 4 * shot + 4, 5:] for shot in range(10)]

    def image(chunk):
        cells = numpy.zeros((40, 30), "f4")
        cells[chunk.box("model")] = chunk.arrays["model"]
        return {"image": cells, "started": numpy.where(numpy.arange(10) == chunk.number, time.time(), 0)}

    def run():
        results = {"image": ("f4", model.shape), "started": ("f8", 10)}
        options = {"broadcast": {"model": model}, "crop": {"model": boxes}, "incremental": "boxes", "local": local}
        result = gridspan.submit(image, tasks=10, results=results, **options).result()
        assert (result["image"][:, 5:] == model[:, 5:]).all() and not result["image"][:, :5].any()
        return result["started"]

    began = time.time()
    run()
    model[13, 20] = -1
    # A slow chunk may have run twice, and the attempt that is kept need not be the one in the first result.
    edited = time.time()
    started = run()
    assert list(numpy.flatnonzero(started > edited)) == (list(range(10)) if local else [3])
    assert began < started.min() and started.max() < time.time()


def test_a_retry_attaches_whatever_the_order_of_its_sets():
    program = """import gridspan
SITES = {"north", "east", "west", ("a", "b"), frozenset("abc")}
function = lambda c: [(c.site in SITES) + (c.site in {"oslo", "perth", "bergen", "rio"})]
assert gridspan.submit(function, tasks=1, dtype="u8", shape=1, id="sets", software=False).result() == [1]"""
    for seed in "123":
        subprocess.run([sys.executable, "-c", program], env={**os.environ, "PYTHONHASHSEED": seed}, check=True)


def test_what_a_module_prints_as_it_is_imported_is_no_part_of_the_result(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "chatty.py").write_text("print('version 1.2')\ndef shot(chunk): return [7]")
    future = gridspan.submit(__import__("chatty").shot, tasks=1, nodes=2, dtype="u1", reduce="concat")
    assert future.result().tolist() == [7, 7]


def test_callbacks_that_run_together_can_cancel_each_other_s_futures():
    together, returned = threading.Barrier(2), threading.Semaphore(0)
    futures = [gridspan.submit(lambda _: [1], tasks=1, dtype="u8", shape=1) for _ in range(2)]

    def cancel_all(_):
        together.wait()
        if not any([it.cancel() for it in futures]):
            returned.release()

    for future in futures:
        # A future that has ended already runs its callback in the thread that adds it.
        threading.Thread(target=future.add_done_callback, args=[cancel_all], daemon=True).start()
    assert returned.acquire(timeout=120) and returned.acquire(timeout=120)


def test_a_signal_s_handler_can_cancel_a_future_that_is_being_cancelled():
    future = gridspan.submit(lambda _: time.sleep(600), tasks=1, dtype="u8", shape=1)
    client = future._job

    class Interrupted:
        def __getattr__(self, name):
            return getattr(client, name)

        def cancel(self, id):
            future.cancel()
            return client.cancel(id)

    future._job = Interrupted()
    threading.Thread(target=future.cancel, daemon=True).start()
    assert concurrent.futures.wait([future], 120).done and future.cancelled()


def test_each_job_s_nan_is_a_warning_of_its_own():
    with pytest.warns(RuntimeWarning) as caught:
        for _ in range(2):
            gridspan.submit(lambda _: [numpy.nan], tasks=1, dtype="f4", shape=1).result()
    assert len({str(it.message) for it in caught}) == 2
