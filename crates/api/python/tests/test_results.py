"""Named results, subsets and tasks. Runs at the site `north` of a lab."""

import collections

import gridspan
import numpy
import pytest

RESULTS = {"image": ("f4", (3, 1)), "misfit": "f8", "last": gridspan.Result("i4", 1, "max")}


def shot(chunk):
    assert not chunk.data and chunk.chunks == 9
    return {"misfit": 0.5, "last": [chunk.number], "image": numpy.ones((3, 1))}


def values(result):
    return {name: (array.dtype, array.tolist()) for name, array in result.items()}


@pytest.mark.parametrize("local", [False, True])
def test_named_results_of_a_subset_of_tasks_come_back_as_a_dictionary(local, tmp_path):
    batch, folder = numpy.array([7, 2, 4]), tmp_path / "step"
    future = gridspan.submit(shot, tasks=9, chunks=batch, results=RESULTS, output=folder, local=local)
    expected = {"image": ("f4", [[3], [3], [3]]), "misfit": ("f8", 1.5), "last": ("i4", [7])}
    assert values(future.result()) == expected
    assert numpy.fromfile(folder / "misfit") == [1.5]
    if not local:
        assert values(gridspan.attach(future.id).result()) == expected
        assert gridspan.fetch_range(future.id, 1, dtype="f4", name="image").tolist() == [3, 3]
        assert gridspan.fetch_range(future.id, dtype="i4", name="last").tolist() == [7]
        for start, stop in [(0, 4), (-1, 1), (2, 1)]:
            with pytest.raises(gridspan.InvalidJob):
                gridspan.fetch_range(future.id, start, stop, dtype="f4", name="image")
        assert values(gridspan.fetch_partial(future.id)[0]) == expected


def test_windows_count_from_the_start_of_their_own_result():
    def sparse(chunk):
        return {"misfit": 1, "image": [(chunk.number, [5])], "last": []}

    result = gridspan.submit(sparse, tasks=2, results=RESULTS, windows=True).result()
    assert values(result) == {"image": ("f4", [[5], [5], [0]]), "misfit": ("f8", 2), "last": ("i4", [0])}


@pytest.mark.parametrize(
    "returned, windows, advice",
    [
        ({"image": numpy.ones((1, 3)), "misfit": 0, "last": 0}, False, r"return one of \(3, 1\)"),
        ({"image": numpy.ones(3)}, False, "return a dictionary of .*misfit"),
        ({"image": [(3, [1])], "misfit": [], "last": []}, True, "keep to its 3 cells"),
    ],
)
def test_a_wrong_return_value_fails_the_job_with_advice(returned, windows, advice):
    future = gridspan.submit(lambda _: returned, tasks=1, results=RESULTS, windows=windows, local=True)
    with pytest.raises(gridspan.JobFailed, match=advice):
        future.result()


@pytest.mark.parametrize(
    "returned, dtype, advice",
    [
        (numpy.ones((3, 2)), "f4", r"return one of \(2, 3\)"),
        (numpy.full((2, 3), 1 << 31), "i4", "do not fit in int32"),
        (numpy.full(6, -1), "u8", "do not fit in uint64"),
        (numpy.ma.masked_less(numpy.arange(6), 2), "f4", "lose their mask"),
        (list(numpy.ma.masked_less(numpy.arange(6).reshape(2, 3), 2)), "f4", "lose their mask"),
        (collections.deque(numpy.ma.masked_less(numpy.arange(6).reshape(2, 3), 2)), "f4", "lose their mask"),
        (numpy.arange(6, dtype=">f4").tobytes(), ">f4", "return an array"),
    ],
)
def test_cells_that_would_be_saved_as_others_fail_the_job(returned, dtype, advice):
    future = gridspan.submit(lambda _: returned, tasks=1, dtype=dtype, shape=(2, 3), local=True)
    with pytest.raises(gridspan.JobFailed, match=advice):
        future.result()


IMAGE = numpy.arange(12.0).reshape(3, 4)


@pytest.mark.parametrize(
    "returned, options",
    [
        (IMAGE.T, dict(reduce="concat", shape=(3, 4))),
        (IMAGE.T, dict(reduce="concat", shape=(-1, 3, 4))),
        (IMAGE[:, :1], dict(reduce="concat", shape=(3, -1))),
        ([(0, IMAGE.T)], dict(windows=True, shape=(3, 4))),
        ([(0, IMAGE[:2, :2])], dict(windows=True, shape=(3, 4))),
        ([(1, IMAGE[:2])], dict(windows=True, shape=(3, 4))),
    ],
)
def test_an_array_that_does_not_lie_in_the_result_s_rows_fails_the_job(returned, options):
    with pytest.raises(gridspan.JobFailed, match="ravel it"):
        gridspan.submit(lambda _: returned, tasks=1, dtype="f8", local=True, **options).result()


def test_whole_rows_are_concatenated_and_make_a_window():
    job = dict(tasks=2, dtype="f8", local=True)
    for shape in (6, 4), (-1, 3, 4), (2, 12), (-1, 2, 2), 24:
        result = gridspan.submit(lambda _: IMAGE, reduce="concat", shape=shape, **job).result()
        assert result.ravel().tolist() == [*range(12)] * 2
    result = gridspan.submit(lambda _: [(4, IMAGE[1:])], windows=True, shape=(3, 4), **job).result()
    assert result.tolist() == [[0] * 4, *(2 * IMAGE[1:]).tolist()]


def test_a_column_is_no_window():
    future = gridspan.submit(lambda _: [(0, IMAGE[:, :1])], tasks=1, dtype="f8", shape=(3, 4), windows=True, local=True)
    with pytest.raises(gridspan.JobFailed, match="not whole rows"):
        future.result()


def test_named_windows_may_come_in_one_buffer():
    def rows():
        row = numpy.empty(2)
        for number in range(3):
            row[:] = number
            yield 2 * number, row

    future = gridspan.submit(lambda _: {"image": rows()}, tasks=1, results={"image": ("f8", 6)}, windows=True, local=True)
    assert future.result()["image"].tolist() == [0, 0, 1, 1, 2, 2]


def test_a_function_sees_its_programs_arguments_and_not_the_kernels(monkeypatch):
    monkeypatch.setattr("sys.argv", ["job.py", "30"])
    job = {"tasks": 1, "dtype": "u1", "reduce": "concat", "local": True}
    future = gridspan.submit(lambda _: " ".join(__import__("sys").argv).encode(), **job)
    assert future.result().tobytes() == b"job.py 30"


def test_big_endian_and_complex_cells_keep_their_values():
    cells = numpy.arange(4, dtype=">f4")
    job = dict(tasks=2, dtype=">f4")
    future = gridspan.submit(lambda c: cells.tobytes() if c.number else cells, reduce="concat", **job)
    assert future.result().tolist() == gridspan.attach(future.id, dtype=">f4").result().tolist() == [0, 1, 2, 3] * 2
    assert gridspan.submit(lambda _: cells, shape=4, **job).result().tolist() == [0, 2, 4, 6]
    assert gridspan.submit(lambda _: [1j], tasks=1, dtype="c8", reduce="concat", local=True).result() == [1j]


def test_cells_that_a_function_writes_have_the_order_of_the_concatenated_dtype():
    def shot(chunk):
        chunk.write([1], ">f4")
        chunk.write([2], "f4")
        return [3]

    assert gridspan.submit(shot, tasks=1, dtype=">f4", reduce="concat", local=True).result().tolist() == [1, 2, 3]


@pytest.mark.parametrize("shape", [(2, 12), (6, 4)])
def test_a_window_may_join_axes(shape):
    window = [(12, numpy.ones(shape))]
    result = gridspan.submit(lambda _: window, tasks=1, dtype="f8", shape=(4, 3, 4), windows=True, local=True).result()
    assert result.sum(axis=(1, 2)).tolist() == [0, 12, 12, 0]


def test_a_result_is_not_read_as_another_type():
    future = gridspan.submit(lambda _: [[1.5, 2.5]], tasks=1, dtype="f8", shape=2)
    assert future.result().tolist() == [1.5, 2.5]
    with pytest.raises(gridspan.InvalidJob, match="cells are float64"):
        gridspan.attach(future.id, dtype="f4").result()


@pytest.mark.parametrize(
    "arguments, advice",
    [
        (dict(results=RESULTS, dtype="f4"), "leave those out"),
        (dict(results=["image"]), "give a dictionary"),
        (dict(results={"a": "f2"}), "use one of"),
        (dict(results=RESULTS, env={"A": "\udcff"}), "in UTF-8"),
        (dict(results=RESULTS, broadcast={"m": IMAGE}, crop={"m": gridspan.Crop("i8", (3, 4), [])}), "is float64"),
        (dict(results=RESULTS, broadcast={"m": IMAGE}, crop={"m": gridspan.Crop("f8", (4, 3), [])}), r"of \(3, 4\)"),
        (dict(), "name several with results="),
        (dict(results=RESULTS, chunks=[1, 1]), "name each once"),
        (dict(results=RESULTS, chunks=[True, False]), "mask"),
        (dict(results=RESULTS, chunks=[]), "give numbers"),
        (dict(results=RESULTS, chunks=[-1]), "give numbers"),
    ],
)
def test_bad_arguments_say_what_to_change(arguments, advice):
    with pytest.raises(gridspan.InvalidJob, match=advice):
        gridspan.submit(shot, tasks=9, **arguments)
