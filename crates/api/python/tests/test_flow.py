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


def test_futures_are_inputs_and_broadcasts(tmp_path):
    def count(chunk):
        return numpy.arange(4) + 4 * chunk.number

    def scale(chunk):
        return chunk.array("i8") * numpy.fromfile(chunk.files["gain"], "i8")

    numbers = gridspan.submit(count, tasks=3, dtype="i8", reduce="concat", intermediate=True)
    gain = gridspan.submit(lambda chunk: [5], tasks=2, dtype="i8", shape=1)
    options = {"split": "bytes:16", "dtype": "i8", "shape": 2, "broadcast": {"gain": gain}}
    assert list(gridspan.submit(scale, input=numbers, **options).result()) == [300, 360]
    assert list(gridspan.submit(scale, input=[numbers], local=True, **options).result()) == [300, 360]
    assert numbers.result() is None

    here = gridspan.submit(count, tasks=3, dtype="i8", reduce="concat", local=True, output=tmp_path / "numbers")
    assert list(gridspan.submit(scale, input=here, local=True, **options).result()) == [300, 360]
