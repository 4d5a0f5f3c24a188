"""Values become cells, and cells arrays, with nothing lost on the way."""

import functools
import os
import subprocess
import sys
from pathlib import Path

import gridspan
import numpy
import pytest

PICK = numpy.dtype([("shot", ">i4"), ("sample", "u1")])


def joined(function, dtype, **options):
    return gridspan.submit(function, **{"tasks": 1, **options}, dtype=dtype, reduce="concat", local=True).result()


@pytest.mark.parametrize(
    "value, dtype, wanted",
    [
        ([(1, 250), (2, 7)], PICK, [(1, 250), (2, 7)]),
        ((1, 250), PICK, [(1, 250)]),
        (numpy.array([(1, 250)], PICK), PICK, [(1, 250)]),
        ([b"ab"], "S3", [b"ab"]),
        ([True, False], "?", [True, False]),
    ],
)
def test_records_and_other_cells_are_kept(value, dtype, wanted):
    assert joined(lambda _: value, dtype).tolist() == wanted


@pytest.mark.parametrize(
    "value, dtype",
    [([(1, 256)], PICK), ([(1.5, 2)], PICK), ([1, 2, 3], PICK), (numpy.ones((1, 2), int), PICK), ([2], "?"), ([123], "S2")],
)
def test_cells_that_would_be_changed_are_refused(value, dtype):
    with pytest.raises(gridspan.JobFailed, match=r"do not fit|the job's"):
        joined(lambda _: value, dtype)


def test_a_memoryview_has_its_own_type_of_cells():
    assert joined(lambda _: numpy.array([2]).data, "f8").tolist() == [2]


@pytest.mark.parametrize("tasks", [4, 6])
def test_columns_are_no_parts_of_a_wider_result(tasks):
    with pytest.raises(gridspan.JobFailed, match="is no part of"):
        joined(lambda _: numpy.ones((3, 2)), "f8", tasks=tasks, shape=(3, 2 * tasks))
    assert joined(lambda _: numpy.ones((3, 2)), "f8", tasks=tasks, shape=(2, -1, 3, 2)).all()
    assert joined(lambda _: numpy.ones((3, 2)), "f8", tasks=tasks, shape=(3, tasks, 2)).all()


def test_a_broadcast_array_keeps_its_class_or_is_refused():
    def square(chunk):
        return chunk.arrays["operator"] * chunk.arrays["operator"]

    class Metres(numpy.ndarray):
        pass

    operator = numpy.array([[1, 2], [3, 4]])
    assert joined(square, "i8", broadcast={"operator": operator.view(numpy.matrix)}).tolist() == [7, 10, 15, 22]
    with pytest.raises(gridspan.InvalidJob, match="`operator` is a Metres"):
        joined(square, "i8", broadcast={"operator": operator.view(Metres)})


def test_a_range_has_the_cells_of_the_whole_result():
    future = gridspan.submit(lambda _: [1, 2, 3, 4], tasks=1, dtype=">f4", shape=4)
    assert future.result()[:2].tolist() == gridspan.fetch_range(future.id, 0, 2, dtype=">f4").tolist() == [1, 2]
    with pytest.raises(gridspan.InvalidJob, match="the job's cells are float32"):
        gridspan.fetch_range(future.id, 0, 2, dtype="f8")


def test_a_forked_worker_has_its_own_copy_of_a_mapped_result(monkeypatch):
    monkeypatch.setattr(gridspan._results, "MAPPED_FROM_BYTES", 1)
    result = joined(lambda _: [1], "i8")
    if (worker := os.fork()) == 0:
        result[0] = 2
        os._exit(0)
    assert (os.waitpid(worker, 0)[1], result[0]) == (0, 1)


@functools.cache
def read(path):
    return Path(path).read_bytes()


def test_each_chunk_has_a_path_of_its_own_and_one_in_hdf5_has_a_real_one(tmp_path):
    (tmp_path / "shots").write_bytes(shots := bytes(range(200)))
    job = {"input": tmp_path / "shots", "tasks": None}
    assert joined(lambda chunk: read(chunk.path), "u1", split="bytes:1", cpus="all", **job).tobytes() == shots
    (tmp_path / "shots").write_bytes(shots := b"\x89HDF\r\n\x1a\n")
    assert joined(lambda chunk: read(os.path.realpath(chunk.path)), "u1", split="file", **job).tobytes() == shots


def test_traces_are_summed():
    header = bytes(114) + numpy.array([2, 4000], "<u2").tobytes() + bytes(122)
    trace = header + numpy.ones(2, "<f4").tobytes()
    total = gridspan.submit(lambda _: trace, tasks=3, reduce="sum:su", dtype="u1", local=True).result()
    assert total.tobytes() == header + numpy.full(2, 3, "<f4").tobytes()


@pytest.mark.parametrize(
    "loop, code",
    [
        ("chunks(): chunk.write([7] * chunk.number, 'u1')", 0),
        ("chunks(): chunk.number and chunk.write([7], 'u1')", 1),
        ("[(chunk, chunk.number) for chunk in chunks()]: chunk[0].write([chunk[1]], 'u1')", 1),
        ("chunks(): ThreadPoolExecutor().submit(lambda: chunk.write([], 'u1')).result()", 0),
        ("list(chunks()): chunk.write([7], 'u1')", 1),
    ],
)
def test_a_script_cannot_take_a_chunk_before_it_has_written_the_last(loop, code):
    script = f"from concurrent.futures import *\nfrom gridspan import chunks\nfor chunk in {loop}"
    command = "gridspan run --local --software none --long-lived --tasks 2 --reduce concat -- env"
    done = subprocess.run([*command.split(), sys.executable, "-c", script], capture_output=True, text=True, check=False)
    assert (done.returncode, "has not been written" in done.stderr) == (code, bool(code)), done.stderr


def test_a_future_reads_its_own_result_whatever_takes_its_output_s_name(tmp_path):
    script = (
        "import gridspan\nfuture = gridspan.submit(lambda _: [7], tasks=1, dtype='u4', shape=1, output='image', "
        "software=False)\nassert future.result() == 7"
    )
    traced = ["strace", "-f", "-e", "trace=openat", "-o", "opened", sys.executable, "-c", script]
    subprocess.run(traced, cwd=tmp_path, check=True)
    assert (tmp_path / "image").stat().st_size == 4
    assert '/image"' not in (tmp_path / "opened").read_text()


def test_boxes_and_windows_mix_and_an_index_is_not_taken_for_a_first_cell():
    def image(*places):
        windows = [(place, numpy.ones(3)) for place in places]
        return gridspan.submit(lambda _: windows, tasks=1, dtype="f8", shape=(4, 3), windows=True, local=True).result()

    assert image(0, numpy.s_[1, :], 9).sum(axis=1).tolist() == [3, 3, 0, 3]
    with pytest.raises(gridspan.JobFailed, match="would straddle two rows"):
        image(numpy.s_[1])


@pytest.mark.parametrize(("place", "rows"), [("s_[%s]", None), ("s_[%s, :]", [0, 0, 2]), ("%s + 0 * len([s_[...], 's_[row]'])", [0, 2, 0])])
def test_a_row_s_number_that_is_another_row_s_first_cell_is_not_taken_for_that(place, rows):
    job = f"gridspan.submit(lambda _: [({place % 2}, [1, 1])], tasks=1, dtype='i8', shape=(3, 2), windows=True, local=True)"
    script = f"import gridspan; from numpy import s_; print({job}.result().sum(axis=1).tolist())"
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=False)
    assert done.stdout == f"{rows}\n" if rows else "may be a first cell or a row" in done.stderr, done.stderr


@pytest.mark.parametrize(
    ("lines", "function"),
    [
        ("from numpy import s_ as box", "lambda _: [(box[2], [1, 1])]"),
        ("import numpy; box = numpy.s_", "lambda _: [(box[2], [1, 1])]"),
        ("", "'rows:last'"),
        ("", "lambda _: __import__('rows').last(_), modules=['rows']"),
    ],
)
def test_a_row_s_number_is_not_taken_for_a_first_cell_under_another_name_or_in_a_later_import(lines, function, tmp_path):
    (tmp_path / "rows.py").write_text("import numpy\ndef last(chunk): return [(numpy.s_[2], [1, 1])]")
    job = f"gridspan.submit({function}, tasks=1, dtype='i8', shape=(3, 2), windows=True, local=True)"
    script = f"import gridspan\n{lines}\nprint({job}.result())"
    done = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "may be a first cell or a row" in done.stderr, done.stdout + done.stderr


def test_a_row_s_number_is_not_taken_for_a_first_cell_in_code_that_has_no_source():
    job = "gridspan.submit(lambda _: [(s_[2], [1, 1])], tasks=1, dtype='i8', shape=(3, 2), windows=True, local=True)"
    typed = f"import gridspan; from numpy import s_; print({job}.result())"
    done = subprocess.run([sys.executable], input=typed, capture_output=True, text=True, check=False)
    assert "may be a first cell or a row" in done.stderr, done.stdout + done.stderr


def test_a_script_that_prints_its_progress_may_write_nothing_for_its_first_chunks(tmp_path):
    script = "import gridspan\nfor chunk in gridspan.chunks():\n    print('shot')\n    chunk.write([7] * chunk.number, 'u1')"
    job = ["gridspan", "run", "--local", "-j", "1", "--tasks", "2", "--long-lived", "--software", "none", "--reduce", "concat"]
    command = [*job, "-o", tmp_path / "picks", "--", sys.executable, "-c", script]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "picks").read_bytes() == b"\7"


def test_a_big_endian_sum_is_not_passed_on_as_little_endian_bytes(tmp_path):
    job = {"tasks": 1, "dtype": ">f4", "shape": 1}
    with pytest.raises(gridspan.InvalidJob, match="saved little-endian"):
        gridspan.submit(lambda _: [1], output=tmp_path / "sum", **job)
    first = gridspan.submit(lambda _: [1], **job)
    with pytest.raises(gridspan.InvalidJob, match="saved little-endian"):
        gridspan.submit(lambda _: [1], broadcast={"sum": first}, **job)
    assert first.result() == 1
    named = gridspan.submit(lambda _: {"image": [1]}, tasks=1, results={"image": (">f4", 1)})
    for name in first.id, f"{named.id}/image":
        with pytest.raises(gridspan.InvalidJob, match="saved little-endian"):
            gridspan.submit(lambda _: [1], **job, broadcast={"sum": f"job:{name}"})
    assert named.result()["image"] == 1


def test_another_program_gets_a_big_endian_sum_as_an_array_or_not_at_all(tmp_path):
    for dtype, code in (">f4", 2), ("<f4", 0):
        first = gridspan.submit(lambda _: [1], tasks=1, dtype=dtype, shape=1)
        assert first.result() == 1 == gridspan.attach(first.id, dtype=dtype).result()
        for words in f"fetch {first.id} -o sum", f"run -i job:{first.id} --split file --reduce concat -o copy -- cat":
            ended = subprocess.run(["gridspan", *words.split()], cwd=tmp_path, capture_output=True, text=True, check=False)
            assert (ended.returncode, "saved little-endian" in ended.stderr) == (code, code == 2), ended.stderr
