"""Chains of futures, complex cells and boxes."""

import gridspan
import numpy
import pytest


def test_complex_cells_are_summed_beside_real_ones():
    def spectrum(chunk):
        return {"count": 1, "narrow": [(0, [1j * chunk.number, 2])], "wide": [(1, [0.5 - 1j])]}

    results = {"count": "i4", "narrow": ("c8", 2), "wide": ("c16", 3)}
    found = gridspan.submit(spectrum, tasks=4, results=results, windows=True, local=True).result()
    assert (found["narrow"].dtype, found["wide"].dtype) == ("c8", "c16")
    assert (found["count"], list(found["narrow"]), list(found["wide"])) == (4, [6j, 8], [0, 2 - 4j, 0])


def test_boxes_write_what_numpy_would():
    shape = (4, 5, 6)
    boxes = [
        [numpy.s_[1:3, 2:4, 1:5]],
        [numpy.s_[:, 3:, 4:], numpy.s_[:, :2, :3]],
        [numpy.s_[2:], numpy.s_[0, 1:3], numpy.s_[1, -1, 2]],
        [numpy.s_[:], numpy.s_[2:2]],
    ]
    values = numpy.arange(120).reshape(shape)

    def image(chunk):
        return [(box, values[box]) for box in boxes[chunk.number]]

    expected = numpy.zeros(shape, "i8")
    for box in (box for own in boxes for box in own):
        expected[box] += values[box]
    found = gridspan.submit(image, tasks=4, dtype="i8", shape=shape, windows=True, local=True).result()
    numpy.testing.assert_array_equal(found, expected)


@pytest.mark.parametrize(
    ("boxes", "words"),
    [
        ([numpy.s_[3:5, 0:2]], "its cells have"),
        ([numpy.s_[::2, 0:2]], "no step"),
        ([numpy.s_[0:2, 0:2], numpy.s_[1:3, 1:3]], "disjoint"),
    ],
)
def test_a_box_that_does_not_fit_fails_the_job(boxes, words):
    def image(chunk):
        return [(box, numpy.ones((2, 2))) for box in boxes]

    with pytest.raises(gridspan.JobFailed, match=words):
        gridspan.submit(image, tasks=1, dtype="f4", shape=(4, 4), windows=True, local=True).result()


@pytest.mark.parametrize("local", [False, True])
def test_a_future_never_stands_for_a_later_job(local, tmp_path):
    options = {"dtype": "i8", "shape": 1, "local": local}
    name = {"output": tmp_path / "model"} if local else {"id": "reused"}

    def read(future):
        return gridspan.submit(lambda chunk: numpy.frombuffer(chunk.data, "i8"), input=future, split="file", **options)

    monday = gridspan.submit(lambda chunk: [1], tasks=1, **options, **name)
    assert read(monday).result() == monday.result() == 1
    if not local:
        monday.remove()
    tuesday = gridspan.submit(lambda chunk: [2], tasks=1, **options, **name)
    assert read(tuesday).result() == 2
    with pytest.raises(gridspan.InvalidJob, match="has changed" if local else "another job has its id"):
        read(monday)


@pytest.mark.parametrize("local", [False, True])
def test_nor_for_one_that_takes_its_id_during_the_call(local):
    options = {"tasks": 1, "dtype": "i8", "shape": 1}
    monday = gridspan.submit(lambda chunk: [1], id=f"overtaken-{local}", **options)
    assert monday.result() == 1

    def overtaking():
        """It is read once the call has looked at its futures."""
        monday.remove()
        assert gridspan.submit(lambda chunk: [2], id=monday.id, **options).result() == 2
        yield from ()

    with pytest.raises(gridspan.InvalidJob, match="another job has its id"):
        gridspan.submit(lambda chunk: [0], broadcast={"model": monday}, modules=overtaking(), local=local, **options)
